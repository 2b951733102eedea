# Journal

Each page records a design decision: the problem, the options with their numbers, and what failed. Pages describe the code as it was
when they were written. The [manual](../README.md#documentation) describes it as it is.

[Where the time goes](where-the-time-goes.md) has the table of each full-size run.

## The designs in use

| Page | Decides |
|---|---|
| [Who owns an edge](ownership.md) | The payer's bank, so that the banks' graphs add up to the whole |
| [The log's own core](own-core.md) | How a site's voters agree, and how that is simulated |
| [Counting by name](counting-by-name.md) | That a sender names each transfer, and a ledger saves each name once |
| [Row keys](row-keys.md) | One rule for change streams |
| [Round control](round-control.md) | The state machines that take a round from request to publication |
| [The engine](engine.md) | That a node computes in a child process |
| [Pairs on disk](pairs-on-disk.md) | How a bank holds its graph in tiles |
| [The divided bank](divided-bank.md) | How three voters share a round |
| [The standing graph](standing-graph.md) | How those tiles are ready before it, and get [the ledger's tail](ledger-tail.md) |
| [Edges between banks](boundary-bound.md) | How they are sampled within ε |
| [Local repairs](local-repairs.md) | How a sample's faults are mended in place, and [sent as a patch](patches.md) |
| [One objective](one-objective.md) | What the hub's solver seeks |
| [The hub under the uploads](hub-under-uploads.md) | The order of a sample on the link |
| [One fault](one-fault.md) | Who takes a lost or slow machine's work |
| [Small groups](small-groups.md) | How they are made after publication, and ranked |
| [Traces](traces.md) | How banks follow money without pooling |
| [Upgrades by levels](levels.md) | How two releases work together |

## Abandoned

| Page | Replaced by |
|---|---|
| [Sending groups instead of pairs](groups.md) | Nothing. Banks send pairs. |
| [Landmarks of loads](loads-and-misreads.md), [excerpts and overlaps](excerpts.md) | [Counting by name](counting-by-name.md) |
| The choice among aggregates in [multilevel](multilevel.md), [spare labels](spare-labels.md) and [small graphs](small-graphs.md) | [One objective](one-objective.md) |
| Early pairs and layers in [a sample that only grows](growing-sample.md) | [A streamed sample](streamed-sample.md) |
| Banks' teams in [a round from disk](streamed-bank.md), and [kept blocks](kept-blocks.md) | [The divided bank](divided-bank.md) |
| Ratis, in [the log](log.md) | [The log's own core](own-core.md) |

## The rest, by subject

| Subject | Pages |
|---|---|
| Storage | [The log](log.md), [changing voters](changing-voters.md), [the ledger](ledger.md), [bins, and ids on disk](bins.md), [ids that leave](ids-that-leave.md), [the table of names](table-of-names.md), [old and newer formats](formats.md), [recovery](recovery.md), [old backups, retired keys and small heaps](witness.md), [senders as witnesses](senders-as-witnesses.md), [bad disks](bad-disks.md), [errors](errors.md), [clocks](clocks.md), [voters in 3 GiB](voters.md), [bounding their memory](voter-memory.md), [serving](serving.md) |
| Input | [Declared meaning](declared-meaning.md), [loading files](loading-files.md), [the cost of a load](cost-of-a-load.md), [Kafka](kafka.md), [ISO 20022 and parts](messages-and-parts.md) |
| Steering a round | [Keeping a failure in its site](failure-in-its-site.md), [ending every round](ending-rounds.md), [teams](teams.md), [outliving a leader](outliving-a-leader.md), [the timeline](timeline.md), [refusing without a log](refusing-without-a-log.md), [voters and workers](workers.md) |
| Links | [The transport](transport.md), [sessions](sessions.md), [many banks](many-banks.md), [full links](full-links.md), [lossy links](lossy-links.md), [porters](porters.md), [the order of messages](messages.md), [their encoding](encoding.md) |
| A bank's round | [Its work](bank-round.md), [cheaper](cheaper-share.md), [reading the ledger](reading-the-ledger.md), [spare memory](spare-memory.md), [ghosts](ghosts.md), [blocks](blocks.md), [the halo](halo-order.md), [names by slice](names-by-slice.md), [streamed names](streamed-names.md), [crossing traffic](crossing-traffic.md), [names, and rows at coding](speaker.md), [its close](bank-close.md), [its start](start-of-a-round.md), [strips](strips.md), [a district for each worker](a-district-a-worker.md) |
| The sparsifier | [Its design](sparsifier.md), [its cost](sparsifier-cost.md), [a streamed sample](streamed-sample.md), [ripples](ripples.md), [a busy link](busy-link.md), [small communities](small-communities.md), [weak cuts and the measurement, streamed](streamed-cuts.md), [the sampler in columns](sampler-in-columns.md), [the upload under the sampler](upload-under-the-sampler.md), [cores](cores.md), [two ranges](ranges.md) |
| The hub | [The merge](merge.md), [plain rows](plain-rows.md), [fitting five voters](compact-hub.md), [the full size on 32 machines](thirty-two-machines.md), [smaller graphs beside 0.4](beside-the-last-release.md), [the round around the solver](around-the-solver.md), [the eigensolver](eigensolver.md), [k-means](k-means.md), [refinement](refinement.md), [the solver's cost](solver-cost.md), [tiles](tiles.md), [why two runs part](two-runs.md), [one solver for all sizes](one-solver.md), [the solver on compact rows](solver-on-compact-rows.md), [a clear solve in three passes](three-passes.md), [cheap doubt](cheap-doubt.md), [the close](the-close.md), [a clear solve after the last page](fast-solve.md), [a shorter close](short-close.md) |
| Analysis | [Ring candidates](ring-candidates.md), [their ids and evidence](ring-ids-and-evidence.md), [households](households.md), [flows](flows.md), [cluster ids](lasting-ids.md), [the console](console.md), [notes as a list](notes-are-a-list.md), [recent payments](recent-payments.md), [which payments a trace follows](trace-rule.md) |
| Operating | [A site on its own](operating.md), [a standby hub](standby.md), [members](members.md), [backups](backups.md), [the audit log](audit-log.md), [Kubernetes](kubernetes.md), [busy hosts](busy-hosts.md) |
| Testing | [Tests in lanes](tests-in-lanes.md), [hard graphs](hard-graphs.md), [the fault test](fault-test.md), [its hangs](fault-test-hangs.md), [its porters](fault-test-porters.md), [an outside record](an-outside-record.md) |
| Speed | [The baseline](baseline.md), [one machine](speed.md), [the stand-in in 0.3.0](stand-in.md), [separate machines](scale.md), [full size](full-size.md), [the month](the-month.md), [two minutes](two-minutes.md), [latency](latency.md), [small batches](small-batches.md), [the JVM](node-jvm.md), [the compiler](compiler.md), [earlier releases' figures](earlier-figures.md) |

Pages on single bugs are in [bugs/](bugs/README.md).
