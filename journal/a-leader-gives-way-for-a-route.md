# A leader gives way for a broken route (N4)

**Found by** a tester of rounds.

**How it showed.** With the one route between two sites' leaders down, and the other eight sound, every round was refused.

**Cause.** Only leaders hold sessions, and a leader gave way only for its disk.

**Fix.** A leader that has had nothing from a site for 8 s, while third sites hear it, gives way (`Reach`, `StandDown`). Of the two
ends the higher-numbered goes first, so the hub, which has no ingest; the other follows 12 s later. A leader that hears no site at all
has no witness, and gives way after 30 s. Each voter doubles its wait until all sites are reached. Having followers probe the other
site would have been surer, but a relay or firewall accepts connections that lead nowhere.

**Tests.** `BrokenLinksTest`, `StandDownTest`.

**Cost.** A site of several voters that is cut off for long holds an election every half minute at first, and then ever more seldom.
