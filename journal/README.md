# Journal

Each page records a design decision: the problem, the options with their numbers, and what failed. Pages describe the code as it was
when they were written. The [manual](../README.md#documentation) describes it as it is.

| Subject | Pages |
|---|---|
| Storage | [The log](log.md), [its own core and simulation](own-core.md), [changing voters](changing-voters.md), [the ledger](ledger.md), [bins, and ids on disk](bins.md), [ids that leave](ids-that-leave.md), [the table of names](table-of-names.md), [old and newer formats](formats.md), [recovery](recovery.md), [old backups, retired keys and small heaps](witness.md), [bad disks](bad-disks.md), [errors](errors.md), [clocks](clocks.md), [voters in 3 GiB](voters.md), [bounding their memory](voter-memory.md), [serving](serving.md) |
| Input | [Counting by name](counting-by-name.md); [Declared meaning](declared-meaning.md), [loading files](loading-files.md), [the cost of a load](cost-of-a-load.md), [double loads and misread rows](loads-and-misreads.md), [excerpts and overlaps](excerpts.md), [Kafka](kafka.md), [ISO 20022 and parts](messages-and-parts.md) |
| Steering a round | [Round control](round-control.md), [keeping a failure in its site](failure-in-its-site.md), [ending every round](ending-rounds.md), [teams](teams.md), [outliving a leader](outliving-a-leader.md), [refusing without a log](refusing-without-a-log.md), [voters and workers](workers.md), [the engine](engine.md) |
| Links | [The transport](transport.md), [sessions](sessions.md), [many banks](many-banks.md), [full links](full-links.md), [porters](porters.md), [the order of messages](messages.md), [their encoding](encoding.md) |
| A bank's round | [Its work](bank-round.md), [from disk](streamed-bank.md), [cheaper](cheaper-share.md), [reading the ledger](reading-the-ledger.md), [spare memory](spare-memory.md), [who owns an edge](ownership.md), [ghosts](ghosts.md), [blocks](blocks.md), [the halo](halo-order.md), [names by slice](names-by-slice.md), [streamed names](streamed-names.md), [crossing traffic](crossing-traffic.md), [kept blocks](kept-blocks.md), [its start](start-of-a-round.md), [strips](strips.md), [groups](groups.md) |
| The sparsifier | [Its design](sparsifier.md), [its cost](sparsifier-cost.md), [pairs on disk](pairs-on-disk.md), [a streamed sample](streamed-sample.md), [ripples](ripples.md), [a sample that only grows](growing-sample.md), [a busy link](busy-link.md), [edges between banks](boundary-bound.md), [small communities](small-communities.md), [weak cuts and the measurement, streamed](streamed-cuts.md), [the sampler in columns](sampler-in-columns.md), [the upload under the sampler](upload-under-the-sampler.md), [cores](cores.md) |
| The hub | [The merge](merge.md), [fitting five voters](compact-hub.md), [the full size on 32 machines](thirty-two-machines.md), [smaller graphs beside 0.4](beside-the-last-release.md), [the round around the solver](around-the-solver.md), [the eigensolver](eigensolver.md), [k-means](k-means.md), [multilevel](multilevel.md), [refinement](refinement.md), [spare labels](spare-labels.md), [small graphs](small-graphs.md), [the solver's cost](solver-cost.md), [tiles](tiles.md), [one objective](one-objective.md), [why two runs part](two-runs.md), [one solver for all sizes](one-solver.md), [the solver on compact rows](solver-on-compact-rows.md), [a clear solve in three passes](three-passes.md) |
| Analysis | [Ring candidates](ring-candidates.md), [their ids and evidence](ring-ids-and-evidence.md), [households](households.md), [flows](flows.md), [cluster ids](lasting-ids.md), [the console](console.md) |
| Operating | [A site on its own](operating.md), [a standby hub](standby.md), [members](members.md), [upgrades by levels](levels.md), [backups](backups.md), [the audit log](audit-log.md), [Kubernetes](kubernetes.md) |
| Testing | [Hard graphs](hard-graphs.md), [the fault test](fault-test.md), [its hangs](fault-test-hangs.md), [its porters](fault-test-porters.md), [an outside record](an-outside-record.md) |
| Speed | [The baseline](baseline.md), [one machine](speed.md), [the stand-in in 0.3.0](stand-in.md), [separate machines](scale.md), [full size](full-size.md), [two minutes](two-minutes.md), [latency](latency.md), [small batches](small-batches.md), [the JVM](node-jvm.md), [the compiler](compiler.md), [figures of 0.2.0](earlier-figures.md) |

## Bugs

Each page has who found a bug, how it showed, its cause, the fix and its cost, and the test. [One more](cost-of-the-fixes.md) times all fixes together. Ids such as K24 are those under which testers of release 0.3 listed the bugs.

- [A bank with an accent failed where no locale is set (A8)](accents-without-a-locale.md)
- [A batch waited 15 s for the log](wait-for-the-log.md)
- [A candidate's conductance, `cluster` and `found_as` are wrong (Q8, Q4)](candidate-figures-are-wrong.md)
- [A directive is dated by the bank's own clock (N9)](a-directive-is-dated-by-the-bank.md)
- [A feed's note broke every later `ingest` (R6)](odd-note-breaks-ingest.md)
- [A flood of look-ups flushed the audit log (K24)](flood-flushes-the-audit-log.md)
- [Damage at the audit log's end gave numbers twice](audit-numbers-given-twice.md)
- [A killed `up` left a node that `down` missed (O22)](killed-up-leaves-a-node.md)
- [A leader gives way for a broken route (N4)](a-leader-gives-way-for-a-route.md)
- [A leader hung while saying that it gives way](leader-cannot-say-that-it-resigns.md)
- [A merge ignored the free space](merge-ignores-free-space.md)
- [A merged ring's id leads nowhere, and rings change with no transfer (U2, U10)](ring-ids-lead-nowhere.md)
- [A missed first night, and clocks that change at midnight (O14)](the-first-night.md)
- [A part of a download passed for the whole (A2, A3)](part-passes-for-the-whole.md)
- [A rank that got nowhere held its round, and the status passed (N2, N3, N5, D4, K17, O11)](one-watch-on-progress.md)
- [A replay stored no key, and fixed the currency (S3, F17)](replays-change-nothing.md)
- [Bytes were lost with both ends of a link (K15)](bytes-lost-with-both-ends.md)
- [Sound rounds were refused for their bytes (Q2, Q7, D8, Q5, K16)](sound-rounds-refused-for-bytes.md)
- [`export` found no clustering after the hub had lost its data](export-after-a-lost-hub.md)
- [A restored hub skipped the night that it had missed](restored-hub-skips-a-night.md)
- [A hub restored in mid-round called a published round refused](restored-hub-refuses-a-published-round.md)
- [After a restore from several backups, a returning disk erased the site](old-disk-after-several-backups.md)
- [A returning disk shared a term with the site, and voters diverged](two-histories-in-one-lineage.md)
- [Another cluster's folder at the hub made a sound bank report a loss](foreign-folder-spreads-watermarks.md)
- [A bad bit in a file of messages cost the round](bad-bit-in-a-message.md)
- [A deleted checkpoint cost a bank the rows that it still held](deleted-checkpoint-loses-a-bank.md)
- [A repaired disk passed for an intact one](repair-forgets-the-damage.md)
- [A bad bit was sealed into a checkpoint](damage-sealed-into-a-checkpoint.md)
- [Tests that failed on a crowded machine](tests-that-failed-under-load.md)
- [Tests that failed on two cores](tests-on-two-cores.md)
- [A restore founded a new log, and a foreign folder erased a site](restore-founds-a-new-log.md)
- [A restored bank has lost data until it proves otherwise (K2, O2)](a-restored-bank-is-in-doubt.md)
- [A retired node kept its session](retired-node-keeps-its-session.md)
- [A reversal hides what a member received from someone else (Q3)](reversal-hides-receipts.md)
- [A round killed one voter after another (D6, R11, Q11, D5, N8, K22)](a-round-kills-voters.md)
- [Readers got a round refused for memory, and starved each other](readers-refuse-a-round.md)
- [Workers filled a small voter's heap](workers-fill-a-voters-heap.md)
- [A refusal asked for too little heap](advised-heap-too-small.md)
- [Six leads from testers of rounds, disks and the operator's tools](leads-of-rounds-and-hosts.md)
- [The workers that a refusal advised did not suffice](advised-workers-do-not-suffice.md)
- [The trouble of a refused round came and went wrongly](trouble-of-a-refusal.md)
- [A round has one ending, told the same everywhere (K14, K13, O13, N6, N7, and a repeated request)](one-ending.md)
- [A slow follower ran out of heap, or filled its leader's disk](slow-followers.md)
- [A typo in the tokens file stopped a site (R5)](typo-in-the-tokens-file.md)
- [A voter misjudged its disk, or stopped watching it](passing-disk-faults.md)
- [A round was refused for hung workers, although the voter could compute it](hung-workers-keep-their-team.md)
- [A bad sector, a lost file or a frozen disk stopped a voter or its site](disks-that-cannot-be-read.md)
- [An old copy of a voter's settings shortened the window](old-settings-come-back.md)
- [A voter that reloaded its disk voted without what it had acknowledged](reload-skips-the-survey.md)
- [A voter that restored slowly never caught up](slow-restore-never-catches-up.md)
- [A wrong clock or a mirror changed what a window held](wrong-clocks-and-windows.md)
- [At the heap's limit, a batch with no new id was refused (K23)](known-ids-refused.md)
- [An outdated partition was kept night after night (Q1)](coarse-partition-kept.md)
- [Candidates that break their rule, and clusters lost to them (Q10, Q13, Q12, Q14)](candidates-break-their-rule.md)
- [Credits read as payments, and signed debits as reversals](credits-and-signs.md)
- [Currencies that were added, or were none](currencies-that-were-added.md)
- [Damage passed for a torn write at a site's only voter](damage-passes-for-a-torn-write.md)
- [Damaged stored files are mended, reported or done without (S6, S10, R10, R8, S8)](damaged-stored-files.md)
- [Data was open to all users (R7)](data-open-to-all-users.md)
- [Defaults that changed a file's meaning](one-file-read-three-ways.md)
- [Can the sparsifier's check miss a breach of ε? (K10)](sparsifier-check-may-miss.md)
- [Exports that met, or needed more than they use](exports-that-meet.md)
- [Files counted twice (F1, F2, F3, F4, F13, F14, F15, F20, F21, O3, O4, O19, K11)](each-transfer-counts-once.md)
- [Following `renew` brought back an old secret (O20)](renew-brings-back-a-secret.md)
- [Large pages killed a voter, and slow downloads stopped it (D1, D2)](downloads-stop-a-voter.md)
- [Nodes ignored their leader (N10, O7, O8)](orders-ignored.md)
- [One account was two](one-account-was-two.md)
- [One bad folder at a leader cost the round, or held it for ever](one-bad-folder.md)
- [One draft is unstable (K5, K6, K7, K9)](one-draft-is-unstable.md)
- [Shops, faint towns and a bound that the hub saw broken (K5, K7)](four-breaks-of-quality.md)
- [Halves of noise passed for communities (K5, K7, K9)](halves-of-noise.md)
- [Operators' commands that were killed](killed-operator-commands.md)
- [Refunds lower a pair's count of transfers (U1)](refunds-lower-the-count.md)
- [Rows with two readings](rows-with-two-readings.md)
- [Sites that list the banks differently (O6)](sites-that-disagree.md)
- [Slow disks elected nobody](slow-disks-elect-nobody.md)
- [Stored files are kept by reference (S1, N1, S2)](stored-files-are-kept-by-reference.md)
- [The columns of `candidates.csv` moved (D3)](candidate-columns-move.md)
- [The console lost its place, hid filters and rounded amounts (U3, U5, U6, U7, U8, U11)](console-loses-its-place.md)
- [The hub judged groups where the promises speak of accounts (Q6, Q9, Q15, K8)](groups-hide-accounts.md)
- [The hub's `--audit` made banks keep their pseudonyms (O9)](hub-decides-the-audit.md)
- [The measured error gave away an amount (R1)](measured-error-gives-an-amount.md)
- [The new comparison of files misread its clues](clues-that-were-misread.md)
- [New transfers were left out as saved](new-rows-left-out.md)
- [An order's next payment passed for a saved row](next-payment-left-out.md)
- [Rows counted twice after a feed, a correction or a small overlap (K11)](rows-sent-again.md)
- [Rows doubled or dropped by a date that is the export's, pending or unread](dates-that-mislead.md)
- [Saved rows were not found again, and new ones passed for corrections](saved-rows-not-found.md)
- [Two ways past the token (R9, A9)](tokens-not-checked.md)
- [Unknown evidence is written as if known (U9, U4)](unknown-evidence-looks-known.md)
- [Voters with different secrets published a round](voters-with-different-secrets.md)
- [With one of three voters down, restarting a second stopped the site](second-restart-stops-the-site.md)
- [`export` waited 30 minutes for a paused voter (F22)](export-waits-for-a-paused-voter.md)
- [`overrule` and `replace` acted on the wrong folder, or refused](overrule-and-replace.md)
- [`reconcile` crashed during an upgrade](reconcile-during-an-upgrade.md)
- [`verify` compared the wrong things](verify-compares-the-wrong-things.md)
