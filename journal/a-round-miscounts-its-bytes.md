# A round miscounts its bytes, in two ways (RE1)

Both are open, and have no test.

**A clock that is ahead.** A tester of recorded requests killed the hub's leader in a round, and its successor's clock was ten minutes ahead. A round of 5 s stated 604.8 s, and 151,102 bytes for 32,079.
`Clustering.seconds` subtracts one voter's time of day from another's, and so does `Budget.ageMillis` when a new leader has no count yet.
Left to try: begin an inherited count at age 0, and let the banks' reports date it.

**A bank that joins.** `FaultRunTest` failed once on a starved machine: the nodes counted 72,367 bytes and the link 126,470. A bank was admitted in the last 13 s of that round.
Its handshakes are the likely cause, since the count covers only the round's banks. That was not traced.
