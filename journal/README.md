# Journal

Each page records a design decision: the problem, the options with their numbers, and what failed. Pages describe the code as it was
when they were written. The [manual](../README.md#documentation) describes it as it is.

| Subject | Pages |
|---|---|
| Storage | [The log](log.md), [the ledger](ledger.md), [recovery](recovery.md), [old backups, retired keys and small heaps](witness.md), [bad disks](bad-disks.md), [clocks](clocks.md), [voters in 3 GiB](voters.md), [bounding their memory](voter-memory.md), [serving](serving.md) |
| Input | [Loading files](loading-files.md), [double loads and misread rows](loads-and-misreads.md), [excerpts and overlaps](excerpts.md) |
| Steering a round | [Round control](round-control.md), [keeping a failure in its site](failure-in-its-site.md), [ending every round](ending-rounds.md), [teams](teams.md), [outliving a leader](outliving-a-leader.md), [refusing without a log](refusing-without-a-log.md), [voters and workers](workers.md) |
| Links | [The transport](transport.md), [sessions](sessions.md), [full links](full-links.md), [porters](porters.md), [the order of messages](messages.md), [their encoding](encoding.md) |
| A bank's round | [Its work](bank-round.md), [who owns an edge](ownership.md), [ghosts](ghosts.md), [blocks](blocks.md), [the halo](halo-order.md), [names by slice](names-by-slice.md), [kept blocks](kept-blocks.md), [its start](start-of-a-round.md), [strips](strips.md), [groups](groups.md) |
| The sparsifier | [Its design](sparsifier.md), [its cost](sparsifier-cost.md), [ripples](ripples.md), [a sample that only grows](growing-sample.md), [a busy link](busy-link.md), [edges between banks](boundary-bound.md), [small communities](small-communities.md) |
| The hub | [The merge](merge.md), [the round around the solver](around-the-solver.md), [the eigensolver](eigensolver.md), [k-means](k-means.md), [multilevel](multilevel.md), [refinement](refinement.md), [spare labels](spare-labels.md), [small graphs](small-graphs.md), [the solver's cost](solver-cost.md), [tiles](tiles.md), [one objective](one-objective.md), [why two runs part](two-runs.md) |
| Analysis | [Ring candidates](ring-candidates.md), [their ids and evidence](ring-ids-and-evidence.md), [cluster ids](lasting-ids.md), [the console](console.md) |
| Operating | [A site on its own](operating.md), [the audit log](audit-log.md) |
| Testing | [Hard graphs](hard-graphs.md), [the fault test](fault-test.md), [its hangs](fault-test-hangs.md), [its porters](fault-test-porters.md) |
| Speed | [The baseline](baseline.md), [one machine](speed.md), [the stand-in in 0.3.0](stand-in.md), [separate machines](scale.md), [full size](full-size.md), [two minutes](two-minutes.md), [latency](latency.md), [the JVM](node-jvm.md), [the compiler](compiler.md), [figures of 0.2.0](earlier-figures.md) |
