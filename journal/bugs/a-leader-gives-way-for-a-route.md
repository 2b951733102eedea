# A leader gives way for a broken route (N4)

**Found by** a tester of rounds.

**How it showed.** With the one route between two sites' leaders down, and the other eight sound, every round was refused.

**Cause.** Only leaders hold sessions, and a leader gave way only for its disk.

**Fix.** A leader that has had nothing from a site for 8 s, while third sites hear it, gives way (`Reach`, `StandDown`). Of the two
ends the higher-numbered goes first, so the hub, which has no ingest; the other follows 12 s later. A leader that hears no site at all
has no witness, and gives way after 40 s. Each voter doubles its wait until all sites are reached. Having followers probe the other
site would have been surer, but a relay or firewall accepts connections that lead nowhere.

**It made the hub lose three leaders in 15 s,** as the fault test showed with seed 662524, which had a request turned away with "the hub has no leader" while only a bank
was struck. I had first put that down to a starved machine. A new leader inherits the silence, and so gave way after 2 s, before any witness could have noticed that the
bank had died. Now only silence in its own tenure counts, and a request for a round waits up to 7 s for an election. A tester of restores showed that this cost a round
whenever the second leader's route was broken too, so during a round the inherited silence counts as before.

**A restored bank took up to 100 s to be heard,** as a tester of the core noticed. Its leader gave way after 30 s, just as the other sites were about to believe its low
term, and so did the next. Hence the 40 s.

**In a large round it came too late,** as another tester of the core showed in 4 rounds of 4. Followers are patient then, and waited 5 s for a leader that had resigned. It now tells them
so, and they spend no patience on that term. The new leader comes after 9 s, where it took over 13.7, and 4 of 4 are published.

**So did the other end's turn.** If the bank's leader had lost all of the hub's voters, the hub's election could not help, and the bank's came 7 s after the refusal. In a round it now
follows after one second. That often costs a needless election. A third tester cut those routes a few seconds before the request, and 3 rounds of 3 were refused: the bank never heard that a round ran. So that wait now holds outside rounds too.

**A leader that lost all routes out of its site** waited its 40 s in a round too, and that round was refused (2 of 2). The wait is for a restored site, where an early election
keeps the others from believing its term. But a process that has once seen its site reach all others is not in that case, and nor is one in a round. It now gives way after 9 s, once.
If the whole site is cut off, that costs one hand-over for each voter, of about 0.2 s. Only `StandDownTest` shows it: the tester's rounds were not run again.

**Tests.** `ResignationTest`, `BrokenLinksTest`, `StandDownTest`, `ReadsTest.aRequestForARoundWaitsForAnElectionAtTheHub`.

**Cost.** A site of several voters that is cut off for long holds an election every 40 s at first, and then ever more seldom.
