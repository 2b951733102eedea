# A hub that woke from a pause served an old clustering unmarked (RA1)

**Found by** a tester of the core.

**How it showed.** The other hub had published meanwhile.

**Cause.** It took the heartbeats in its sockets for fresh.

**Fix.** Calls and directives bear a stamp, which banks echo. A hub marks its reads unless every bank's echo is under 8.5 s old. Banks on 0.5 have none.

**Cost.** A few bytes in each heartbeat, and a mark for up to one heartbeat more after an election.

**Test.** `LostSitesTest`.
