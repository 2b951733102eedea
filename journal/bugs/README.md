# Single bugs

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

## Bugs of release 0.5, and of their fixes

[One page](cost-of-the-fixes-to-0-5.md) times these fixes together.

- [6,000 bad records in a row caused no stop (G24)](bad-records-over-partitions.md)
- [`--accept-loss` passed gaps that no stop had named (G26)](accept-loss-passes-unnamed-gaps.md)
- [`consume` ended if it started in an outage (CA20)](consume-starts-in-an-outage.md)
- [`consume` took `--skip legs` and ignored it (G8)](skip-legs-on-a-topic.md)
- [`hosts` took options and ignored them (T12)](hosts-ignores-its-options.md)
- [`run` made two banks of one BIC (I31)](two-banks-of-one-bic.md)
- [`trust` refused its own advice (HD1)](trust-refuses-its-own-advice.md)
- [`up` shortened a window (T2)](up-shortens-a-window.md)
- [`up` undid a bank's refusal to search for flows (T1)](up-undoes-a-no-to-flows.md)
- [A `group.id` in the client's file split a topic between banks (G17)](group-id-of-the-config.md)
- [A bad mapped page could escape the check for damage](late-fault-of-a-mapped-file.md)
- [A bank restored from before its feed passed lost records (CA18)](restore-from-before-the-feed.md)
- [A bank that had had a loss could not read its own checkpoint (RB4)](a-loss-spoils-the-checkpoint.md)
- [A bank that had just added a voter called its data an old copy](a-new-voter-was-too-young.md)
- [A bank that was lost in mid-round never learnt of its removal](removed-in-mid-round.md)
- [A bank that was lost with the hub could not be removed (M6)](bank-lost-with-the-hub.md)
- [A bank whose engine could not start was healthy (T13)](an-engine-that-cannot-start.md)
- [A bank with only standing orders lost them (B1)](standing-orders-at-one-bank.md)
- [A bank's own pairs vouched for their payees (E1)](own-pairs-counted-twice.md)
- [A batch of debits was skipped as deletes](debits-skipped-as-deletes.md)
- [A BIC that was declared with XXX covered nothing else (I11)](bic-with-xxx.md)
- [A busy host hid a hung rank](a-busy-host-hides-a-hang.md)
- [A bystander of one ring took another off the list (VE7)](linked-ring-is-unlisted.md)
- [A bystander or a crowd of households took a ring off the list (J15)](bystander-takes-a-ring-off-the-list.md)
- [A bystander still unlisted a ring that cashes out (VD3)](bystander-unlists-a-ring-that-cashes-out.md)
- [A bystander's payment of 100 unlisted a ring (VD7)](small-payment-unlists-a-ring.md)
- [A change of a row that never counted took a payment back (KE9)](a-row-that-never-counted-takes-a-payment-back.md)
- [A change of members falsified a ring's past (V5, V14, C3)](past-shrinks-with-the-members.md)
- [A changeover on a half-loaded day saved that half again (P9)](changeover-within-an-old-file.md)
- [A checkpoint was published without its files (J4)](a-checkpoint-without-its-files.md)
- [A clerk was removed with a change that only it had logged](a-clerk-leaves-with-its-change.md)
- [A compressed backlog filled the heap (G16)](compressed-backlog-fills-the-heap.md)
- [A cooperative bank was taken for a member's branch (IB3)](cooperative-bank-taken-for-a-branch.md)
- [A corrected full reversal had nothing to reverse (B25)](corrected-full-reversal.md)
- [A corrected payee left its old mirror (B24)](corrected-payee-left-its-mirror.md)
- [A correction restarted an undated row's window (CA14)](correction-restarted-the-window.md)
- [A credit that arrived alone was saved as a payment (G9)](lone-credit-in-a-topic.md)
- [A cut part loaded beside checksums that showed it (I3)](cut-part-beside-its-checksums.md)
- [A dead broker of the dead letters stopped a healthy feed (KC3)](letters-broker-stops-the-feed.md)
- [A delete with only its key was dropped (I6)](a-delete-with-only-its-key.md)
- [A deleted topic of dead letters held up the feed (G14)](deleted-topic-of-letters.md)
- [A dismissal erased that of another clustering (V3, V4, H4)](one-dismissal-for-each-id.md)
- [A dismissed watched flow hid a new member (VB4)](dismissed-watched-flow-hides-a-member.md)
- [A dismissed watched flow hid a new payee at a third bank (RC2)](dismissed-flow-hides-a-distant-payee.md)
- [A download that broke off logged a stack trace (J26)](a-broken-download-logs-a-stack-trace.md)
- [A failed sync of the audit log was forgotten (Y4)](a-failed-audit-sync-was-forgotten.md)
- [A failing disk and a restart stopped the site (H1)](a-failing-disk-and-a-restart.md)
- [A family was listed as a ring without its earner (VD1)](family-listed-without-its-earner.md)
- [A fan-in lacked the payers at its own bank (V11)](fan-lacks-its-inner-payers.md)
- [A feed stopped a load halfway (J11, B18)](feed-during-a-load.md)
- [A feed's update of the sign or the payer left the old row (J10)](updates-that-rename-a-payment.md)
- [A file could not come again after corrections (OA9)](file-again-after-corrections.md)
- [A file dropped receipts from non-members that shared an id (B4, I34)](ids-of-non-members-in-a-file.md)
- [A file ignored the default source's profile (B22)](default-profile-for-files.md)
- [A file of 0.3 with a decomposed accent was saved again (P8)](old-files-with-accents.md)
- [A file of 0.4 was saved again after an admission (P16)](old-files-after-an-admission.md)
- [A file of 0.4 with a failed row was saved again (P4)](old-files-with-failed-rows.md)
- [A file of 0.4 with a late booking was saved again (P5)](old-files-with-late-bookings.md)
- [A file of receipts from 0.4 was saved again (P7)](old-files-of-receipts.md)
- [A file that undid a correction passed in silence (CB5)](a-file-that-undoes-a-correction.md)
- [A file that was cut inside its last field was saved (I3)](cut-inside-the-last-field.md)
- [A file's delete with no version recorded none (B20)](version-of-a-merged-row.md)
- [A flag let an unknown source pass (CA7)](unknown-source-with-a-flag.md)
- [A flag that was an object counted as paid (CA9)](nested-flag-counts-as-paid.md)
- [A format with hh for HH read mornings as midnight (CA23)](hours-with-no-half-of-the-day.md)
- [A full replay after a partial one left the older update (OE3)](a-replay-after-a-partial-one.md)
- [A header held up only its own partition (KC9)](header-holds-only-its-partition.md)
- [A hub that woke from a pause served an old clustering unmarked (RA1)](paused-hub-drops-the-mark.md)
- [A hung disk hung the metrics (T5)](a-hung-disk-hangs-the-metrics.md)
- [A late old image deleted another payment (FD1)](late-old-image-deletes-a-payment.md)
- [A late old image deleted its own updated row (FD4)](late-old-image-deletes-its-update.md)
- [A late old image deleted the updated payment (FD6)](late-delete-removes-an-updated-row.md)
- [A late witness turned a doubt into a loss](late-witness-recalls-an-accepted-loss.md)
- [A later payment cut a watched chain (VB3)](later-payment-cuts-a-watched-chain.md)
- [A lead listed strangers as having left it (V6, V15, C5)](strangers-listed-as-left.md)
- [A leader with a slow disk kept the lead (H12)](a-slow-leader-kept-the-lead.md)
- [A learner whose site was restored was never promoted (J31)](learner-of-a-restored-site.md)
- [A live and a staging cluster each saved half of a topic (CA10)](two-clusters-share-a-group.md)
- [A live row's far date in `deleted_at` deleted it (IB1)](far-dates-are-no-deletions.md)
- [A load with ids killed a voter of 96 MiB (B17)](ids-killed-a-small-voter.md)
- [A load's summary did not add up in money](summary-had-no-money.md)
- [A long profile ended `consume` with 431 (G29)](long-profile-gets-431.md)
- [A look-up got 304 after a new clustering (VB2)](not-modified-after-a-new-clustering.md)
- [A loss to retention was passed if the topic had been empty (G13)](retention-after-an-empty-run.md)
- [A lost bank's consent blocked its own removal (M5)](lost-clerk-blocks-its-removal.md)
- [A lost standby's alert said that rounds were refused (T11)](a-lost-standby-pages-of-refused-rounds.md)
- [A masked or mistyped IBAN became the bank's own account (I25)](masked-ibans-as-own.md)
- [A member's name in other case was a non-member's (CA22)](a-member-in-other-case.md)
- [A merged ring's id lost a successor that dropped out (V7)](merged-id-loses-its-successor.md)
- [A mirror that was slightly off passed as exact income (CA13)](mirror-that-is-slightly-off.md)
- [A moved voter was not announced (H13)](a-moved-voter-is-not-announced.md)
- [A mule's runs for others hid a split](other-runs-hide-a-split.md)
- [A name was declared for a bank that is no member (I26)](a-name-for-no-member.md)
- [A named load counted twice after a join (M10)](named-load-after-a-join.md)
- [A named load counted twice after it had been resumed (B7)](load-id-after-resume.md)
- [A namesake erased a bank's trail (KC6)](namesake-erases-the-trail.md)
- [A nested `transaction.id` became the transfer's id (G6)](nested-field-becomes-the-id.md)
- [A nested field in Parquet was taken for the transfer's status (CA25)](a-nested-status-in-parquet.md)
- [A new decimal mark scaled JSON numbers (G12)](new-decimal-mark-scales-amounts.md)
- [A new source doubled the rows of release 0.4 (P6)](new-source-over-release-0-4.md)
- [A new source stopped all others during a loss (RB2)](new-source-stopped-ingest-during-a-loss.md)
- [A new standby ignored the hub's edited settings (OC4)](standby-ignores-the-hubs-edits.md)
- [A new voter was given another's data folder (OC3)](new-voter-gets-anothers-folder.md)
- [A newcomer needed the certificate of a bank that had left (OA10)](certificate-of-a-bank-that-left.md)
- [A newcomer was admitted under another number than its own](newcomer-under-another-number.md)
- [A non-member's receipt counted twice after another bank left](equal-receipts-after-a-departure.md)
- [A pacs.008 and a statement counted one payment twice (I14)](one-payment-two-references.md)
- [A page that stood open deleted a colleague's case (V2)](old-tab-deletes-a-case.md)
- [A part that was cut to no bytes was passed over (I22)](emptied-parts.md)
- [A parted rank's spare was let go after three seconds](a-spare-is-let-go-too-soon.md)
- [A partition that was given as INPUT lost its column (I5)](partition-given-by-itself.md)
- [A payee that moved to another bank left its mirror (CA16)](mirror-of-a-moved-payee.md)
- [A payee's other payments hid an onward one (RC1)](other-payments-hide-an-onward-one.md)
- [A payment of 100 took a ring off the list (VE6)](small-payer-unlists-a-ring.md)
- [A payment that was booked and settled on different days was refused (I33)](settled-and-booked-on-two-days.md)
- [A payment that was booked, reversed and booked again counted 0 (I1)](booked-reversed-and-booked-again.md)
- [A payment to a newcomer took back an equal one to a non-member (KC11)](a-newcomer-takes-a-non-members-payment.md)
- [A payment to a non-member was skipped under a known id (B5)](non-member-conflict-skipped.md)
- [A pending reversal was refused once it was booked (FD2)](a-pending-reversal-is-booked.md)
- [A pending row took back the payment that it had become (I16, B10)](pending-rows-loaded-again.md)
- [A purge of failed payments stopped the feed (FD3)](purge-of-failed-rows-stops-the-feed.md)
- [A rebuilt hub confirmed a restored bank's old members (OG2)](rebuilt-hub-confirms-old-members.md)
- [A rebuilt hub had a bank free published labels (M2)](rebuilt-hub-frees-labels.md)
- [A rebuilt hub said that nothing had been published (RA8)](rebuilt-hub-denies-clusterings.md)
- [A receipt that was corrected after a join stayed in the total (CA17)](receipt-corrected-after-a-join.md)
- [A removed bank took a rebuilt hub (M13)](removed-bank-takes-a-rebuilt-hub.md)
- [A replay across a join counted payments twice (OG1, OG3)](replay-after-a-join-doubles-edges.md)
- [A replay after a restore counted rows twice (RB1)](replay-after-a-restore-counted-twice.md)
- [A replay after a restore undid a newer update (OA1)](a-replay-undoes-a-newer-update.md)
- [A replayed cut of 0.2 erased rows in silence (P21, J2)](rows-that-0-2-erased.md)
- [A restart made a voter forget a worker that was down (T4, OA4)](added-worker-is-forgotten.md)
- [A restart while a dead voter was being replaced stopped the site (RA2)](restart-while-replacing-a-voter.md)
- [A restore after a join counted resent records twice (KC5)](restore-after-a-join-counts-twice.md)
- [A restore as root locked the node out (P12)](restore-as-root.md)
- [A restore revived a withdrawn word (P1, P2, M7)](restore-revives-a-word.md)
- [A restored audit log gave its numbers again (P13, RB3, VD2)](a-restore-gives-audit-numbers-again.md)
- [A restored bank gave positions twice (RA3)](positions-after-a-restore.md)
- [A restored bank read a batch without its source's first profile (OC2)](a-first-profile-is-lost.md)
- [A restored bank read batches by the backup's profile (OA2)](restore-reads-by-an-old-profile.md)
- [A restored bank said that nothing had been published (RG1)](restored-bank-denies-any-clustering.md)
- [A restored bank's records were read by the backup's profile (G11)](restore-rereads-by-an-old-profile.md)
- [A return that named no party was left out like a fee (I30)](returns-with-no-parties.md)
- [A return that only its code marked was a new payment (I12)](returns-by-their-code.md)
- [A return to a virtual IBAN undid nothing (KE6)](return-to-a-virtual-iban.md)
- [A ring was steady on the word of a restored bank (OA8)](steady-on-a-guess.md)
- [A rollback during the hub's outage went unnoticed (P20, J1)](only-the-hub-was-a-witness.md)
- [A rolling export was refused after a join (CB2)](rolling-export-after-a-join.md)
- [A rollout could stop a site (Y3)](a-rollout-could-stop-a-site.md)
- [A rotated token ended a running feed (G28)](rotated-token-ends-the-feed.md)
- [A round had two results after banks left](rounds-that-left-with-a-bank.md)
- [A round miscounts its bytes, in two ways (RE1)](a-round-miscounts-its-bytes.md)
- [A round's key was forgotten at a takeover (M11)](round-key-lost-at-a-takeover.md)
- [A round's messages could fill a voter's disk for good (J25)](messages-fill-the-disk.md)
- [A round's number left with the only bank that knew it (J13)](number-leaves-with-a-bank.md)
- [A sample tips the solver's close choices (J5, J6, J7, J8, J34)](a-sample-tips-close-choices.md)
- [A second analyst's note erased the first (V1)](second-note-erases-the-first.md)
- [A second way to an account changed a watched flow (VD6)](second-way-changes-a-flow.md)
- [A single payment was a chain (V13)](single-payment-is-a-chain.md)
- [A site at level 1 was cut off by its neighbours' upgrade (OA6)](upgrade-cuts-off-level-one.md)
- [A skipped batch and its second sending both counted after a restore (RB1)](a-second-sending-after-a-restore.md)
- [A stand-in used what an earlier run had kept](a-stand-in-remembers.md)
- [A standby that had been cut off skipped a clustering for good (RA9)](standby-skips-a-clustering.md)
- [A start on empty disks erased the count of lost rows (OA3)](empty-start-forgot-the-lost-rows.md)
- [A statement that was headed by a domestic number split its account (I35)](a-statement-headed-by-a-number.md)
- [A statement with no references counted twice when it was fetched again (I15)](a-statement-fetched-again.md)
- [A still disk was taken for a compacted one](still-disk-is-not-compacted.md)
- [A stored profile did not say whose a statement is (I20)](stored-names-and-the-holder.md)
- [A stream was forgotten before its rows (B12)](stream-forgotten-before-its-rows.md)
- [A stream's rows never became edges after a join (M9)](stream-resent-after-a-join.md)
- [A takeover gave an earlier refusal a false cause (RA4)](takeover-gives-a-false-cause.md)
- [A test of lasting ids passed by its seeds (J30)](textbook-ids-by-seed.md)
- [A test payment hid a split](test-payment-hides-a-split.md)
- [A test's still clock made two loads simultaneous](still-clock-ties-two-loads.md)
- [A tie at a chain's end costs a sixth of the grain (K5)](a-tie-at-a-chains-end.md)
- [A time outranked every numbered version (CA24)](times-outranked-numbers.md)
- [A topic dropped old images (KC8)](topic-drops-old-images.md)
- [A topic that moved back caused no stop (G20)](topic-moves-back.md)
- [A topic with no id that was made again was read on (G2)](remade-topic-without-id.md)
- [A truncated partition was read on once it had grown (G4)](truncated-partition-read-on.md)
- [A value that was declared for one column changed the others (I7)](one-value-for-every-column.md)
- [A virtual IBAN on a payment renamed its account (IB5)](virtual-iban-on-a-payment.md)
- [A voter that could not audit still made changes (V19, H6)](changed-without-a-record.md)
- [A voter that lagged denied a pinned case (H3, J12)](lagging-voter-denies-a-case.md)
- [A watched flow counted a payment twice (VB1)](watched-flow-counts-a-payment-twice.md)
- [A watched flow missed a split, and did not say so](missed-split-goes-unsaid.md)
- [A word that was withdrawn unheard still counted (M1)](withdrawn-word-counts.md)
- [A worker's troubles showed nowhere (T9)](a-workers-troubles-show-nowhere.md)
- [A wrong rate could not be corrected (CA5)](wrong-rate-could-not-be-corrected.md)
- [A zeroed refund replaced its payment (B28)](zeroed-refund.md)
- [Accounts that a spreadsheet had grouped in thousands were new accounts](accounts-grouped-in-thousands.md)
- [Accounts that a spreadsheet had grouped loaded beside whole amounts](grouped-accounts-beside-whole-amounts.md)
- [Accounts were shown while the audit log could not be synced (H5)](accounts-shown-while-syncs-fail.md)
- [After a restore, a lead's old members passed for its last ones (AG1, AG2)](old-members-pass-for-the-last.md)
- [After a restore, the advised `--resume` refused a lost file (FD5)](resume-refuses-a-lost-file.md)
- [After a restore, today's profile read the batches from before it (OC6)](a-late-profile-reads-early-batches.md)
- [An answered draft did not load its file (I27)](drafts-that-did-not-load.md)
- [An emptied first voter could found a rival log](an-emptied-voter-listened-too-briefly.md)
- [An emptied hub gave a round's number again](report-meant-for-another-hub.md)
- [An erased batch could not be sent again (P22)](keys-of-erased-batches.md)
- [An export replaced the user's own files (CA1)](export-destroys-the-input.md)
- [An export rounds the amount of a bank that has left (RH1, open)](a-former-banks-amount-is-rounded.md)
- [An id outlived its last transfer (B26)](ids-booked-ahead.md)
- [An insert after its delete was refused (I24)](an-insert-after-its-delete.md)
- [An island of two accounts showed their payment to every site (T3)](island-shows-its-amount.md)
- [An odd stream ended `consume` at every start (G18)](odd-stream-ends-consume.md)
- [An old dead letter swallowed a new record (KC4)](old-letter-swallows-a-record.md)
- [An old file passed for new, and a new one for old (KG1, KG2, KG3)](a-file-passes-for-another.md)
- [An old image with its row's own version was never paired (KE2, KE3)](old-image-of-a-lower-version.md)
- [An old version came back once its correction was forgotten (CA15)](old-version-after-its-correction-left.md)
- [An older file with updates undid later ones (KE1, OE1)](an-older-change-file-comes-again.md)
- [An open transaction hid the backlog (CA11)](open-transaction-hides-the-backlog.md)
- [An outage multiplied dead letters (CA19)](outage-multiplies-dead-letters.md)
- [An overwritten row was lost in a topic (KE5, KE8)](overwrites-in-a-topic.md)
- [An unclean election in a quiet partition was missed (G5)](unclean-election-in-a-quiet-partition.md)
- [An undated payment could not be given its day (B9)](a-day-could-not-be-added.md)
- [An update of a row from release 0.4 counted beside it (OA7)](changes-of-rows-from-0-4.md)
- [An update of the sign or the payer left the old row too (I29)](updates-that-change-the-name.md)
- [An update that came as an insert and a delete erased its payment (I2)](an-update-as-insert-and-delete.md)
- [An upgrade of the brokers made a topic count twice (G3)](broker-upgrade-counts-a-topic-twice.md)
- [Another cluster's backup was restored, and expelled a bank (P3)](another-clusters-backup.md)
- [Any outage let a parted standby depose the hub (RA5, OA11)](parted-standby-is-promoted.md)
- [Applicants that were admitted out of order waited in silence (M8, M14, M15)](applicants-out-of-order.md)
- [Audit lines did not say which lead was meant (V20)](audit-lines-name-no-lead.md)
- [Audit lines named no bank or voter (P11)](audit-lines-name-no-bank.md)
- [Below level 3, declaring a source again never ended a restored bank's 503 (OC1)](a-declaration-never-ends-the-wait.md)
- [Changes in parts were applied in the order of their names (CA8)](parts-in-the-order-of-text.md)
- [Closing a cycle changed a watched flow's members](closing-a-cycle-changes-members.md)
- [Correcting a non-member's account left both receipts (J10)](corrected-non-member-account.md)
- [Corrections before a changeover were skipped (CA6)](corrections-before-a-changeover.md)
- [Credits passed by their field's name (KC10)](credits-pass-by-their-name.md)
- [Damaged Parquet could load (Y5)](parquet-without-checksums.md)
- [Damaged Parquet loaded, even with checksums (Y5)](parquet-footer-has-no-checksum.md)
- [Dead ends kept a watched flow's allowance](dead-ends-keep-the-allowance.md)
- [Debits and credits were read as deletes and creates (CA12)](debits-read-as-deletes.md)
- [Deletes overtook their inserts after partitions were added (G25)](deletes-overtake-inserts.md)
- [Deletes passed on a day that had no ids (CA3)](deletes-on-a-day-without-ids.md)
- [Deletes under other names were read as payments (I23)](deletes-under-other-names.md)
- [Delta's change feed was applied in the order of its rows (I17)](changes-in-the-order-of-rows.md)
- [Different dead letters shared an origin (G27)](origins-repeat-in-a-new-topic.md)
- [Earlier payments counted as shares of an amount (VD5)](earlier-payments-share-an-amount.md)
- [Erased rows were called already saved (B27)](erased-rows-passed-for-saved.md)
- [Every site saw who watches, and the hub the order of payments (T6, J33)](every-site-sees-a-watch.md)
- [Five payments of 10 took a ring off the list (LE3)](skipped-step-unlists-a-ring.md)
- [Forgotten mirrors got owned rows refused (B13)](mirrors-moved-the-horizon.md)
- [Four voters of five wait for the fifth (H10)](four-of-five-wait-for-the-fifth.md)
- [Households became rings when a bank left (M4)](households-after-a-departure.md)
- [Hubs never caught up once every founder had left (J28)](every-founder-leaves.md)
- [In a file, a later version lost its booking day (B8)](day-of-a-merged-row.md)
- [Instalments hid a split](instalments-hide-a-split.md)
- [Like rows changed after a departure (M12)](like-rows-after-a-departure.md)
- [Long chains still break the textbook's bound (K7)](chains-and-the-textbook.md)
- [Many light payments between small communities pass the traffic bound (LA1)](small-communities-pass-the-bound.md)
- [Messages could contradict their own totals (I21)](totals-of-messages.md)
- [Nested fields dropped payments and fixed the currency (G23)](nested-fields-drop-payments.md)
- [Nested ids, statuses and currencies were dropped in silence (KC2)](nested-id-dropped-in-silence.md)
- [New keys forgot the dead letters (KC7)](new-keys-forget-dead-letters.md)
- [Next month's standing orders passed for a grown file (J3)](undated-files-that-grow.md)
- [No Italian IBAN matched its bank's code (I8)](italian-bank-codes.md)
- [NULL or NOTPROVIDED passed for a non-member (I9)](placeholder-for-a-bank.md)
- [Offsets that started again hid new ids (CA26)](offsets-hid-new-ids.md)
- [On Kubernetes, a changed secret revoked no token (Y1)](a-changed-secret-revokes-nothing.md)
- [On Kubernetes, a round could kill its voter (Y2)](a-round-could-kill-its-pod.md)
- [One bank's restore ended every bank's dismissals](restore-ends-dismissals.md)
- [One bank's watches shortened another's flow](watches-share-a-quota.md)
- [One file counted twice under two sources (B23)](ids-by-source-never-in-doubt.md)
- [One flipped bit at a voter banned another (H2)](one-bit-bans-a-voter.md)
- [One flipped bit kept a voter from starting (H8)](one-bit-in-whereabouts.md)
- [One large record stopped the feed at every start (G15)](large-record-stops-the-feed.md)
- [One moved disk of two counted as a loss (H11)](one-moved-disk-of-two.md)
- [One record in dollars made dead letters of 300 in euros (G21)](good-records-blamed-for-a-currency.md)
- [One round at ten times the stand-in did not end (J16)](thirty-large-rounds.md)
- [One round without the search renamed every flow (V22)](round-without-flows-renames-them.md)
- [One row that was booked ahead closed today (CA2)](horizon-closed-today.md)
- [One source's lost profile stopped those that never had one (OC5)](one-lost-profile-stops-all-sources.md)
- [Ordinary folders of parts were refused (I28)](ordinary-parts-refused.md)
- [Other banks' IBANs became the file's own accounts (I10)](other-banks-ibans-as-own.md)
- [Padded ids in Parquet counted twice (CA21)](padded-ids-in-parquet.md)
- [Partitions by reporting bank escaped their guard (I19)](partitions-by-a-full-bic.md)
- [Parts of a failed write, and unfinished copies, were read (I18)](uncommitted-parts.md)
- [Payments with non-members counted twice if they came in two ways (B14)](non-members-in-two-ways.md)
- [Payments with non-members were dropped before the horizon (B15)](non-members-before-the-horizon.md)
- [Pinned cases kept a voter down (V17)](pinned-cases-keep-a-voter-down.md)
- [Readers of cases killed a voter (V18)](readers-of-cases-kill-a-voter.md)
- [Receipts replaced each other under ids by account (CB1)](receipts-replaced-under-account-scope.md)
- [Receipts with no id were dropped as mirrors (CA4)](nameless-receipts-in-batches.md)
- [Receipts with no id were skipped after their bank left (CA4)](receipts-without-ids-from-a-leaver.md)
- [Records of mixed shapes got a batch each (KC1)](mixed-shapes-crawl.md)
- [Refused tokens left no address (T7)](refused-tokens-leave-no-address.md)
- [Removed banks could take a rebuilt hub](removed-banks-take-a-rebuilt-hub.md)
- [Removed voters that returned together acted as their site (J14)](former-voters-act-as-the-site.md)
- [Removing the voter that computes hung the round (H14, E4)](removed-voter-hangs-the-round.md)
- [Replayed offsets get other counts after a departure (RE2, open)](replayed-offsets-after-a-departure.md)
- [Resent dead letters counted twice after a restore (G10)](restore-counts-resent-letters-twice.md)
- [Resuming a named load left out its rest (B19)](resuming-a-named-load.md)
- [Saved offsets counted twice under other ids (CB3)](saved-offsets-under-new-ids.md)
- [Screening each member took a round past its bound (VD4)](screen-passes-the-traffic-bound.md)
- [Skipping legs dropped a payment with its own id (B2)](legs-that-share-an-id.md)
- [Standing orders were lost after a join (CB4)](standing-orders-after-a-join.md)
- [Standing orders with non-members were saved only once (B6)](non-member-standing-orders.md)
- [Stricter readers refused or misread ordinary files (IB5)](ordinary-files-after-stricter-readers.md)
- [systemd restarted a removed voter for ever (Y6)](a-removed-voter-restarts-for-ever.md)
- [Ten of twenty public statements are refused for their totals, rightly (I21)](public-statements-contradict-their-totals.md)
- [Testers' records of the fixes under load and faults](records-of-0-6.md)
- [The advice for a wrong list of banks stopped a step short](advice-for-a-wrong-list-stops-short.md)
- [The advice to add `--header` turned payments round (G7)](second-header-in-a-topic.md)
- [The clique's sample was too large at one seed in 4,000 (J29)](clique-keeps-too-many-edges.md)
- [The console misled after changes (C1, C2, C4, C6, C7, C8, C9, C10)](console-from-night-to-night.md)
- [The fee for a return was read as a reversal (IB4)](fee-taken-for-a-return.md)
- [The hub never saw the independent runs' bounds (J5, J8, K7)](the-hub-makes-the-independent-runs.md)
- [The hub was healthy while a bank refused every round (T10)](a-healthy-hub-with-no-rounds.md)
- [The ledger's rules of level 3](rules-of-level-3.md)
- [The members of a case or a flow were downloaded without amounts (V12)](members-download-lacks-amounts.md)
- [The model of sweeps failed on two further seeds (J29)](sweep-model-on-an-empty-ledger.md)
- [The replaced files of a Delta or Iceberg table were read (I4)](replaced-files-of-a-table.md)
- [The reversal of a return did not bring its payment back (I13)](the-reversal-of-a-return.md)
- [The standby called a running round published (M16)](standby-publishes-early.md)
- [The standby's watermark was never asked for (RA7)](the-standby-was-not-asked.md)
- [The wait for a lost clerk came and went](wait-for-a-clerk-flickers.md)
- [Three seeds of the simulation of rounds (J27)](three-seeds-of-the-simulation.md)
- [Three voters were rolled back unnoticed (P15)](three-voters-rolled-back.md)
- [Tombstones were dropped in silence (G19)](tombstones-dropped.md)
- [Topics with no ids shared one position (G1)](topics-without-ids-share-offsets.md)
- [Two accounts' entry numbers collided (B11)](entry-numbers-of-two-accounts.md)
- [Two bank codes may be one bank or two (IB5)](two-bank-codes-or-two-banks.md)
- [Two banks logged each other's removal](two-clerks-at-once.md)
- [Two banks' errors at the same accounts added up to more than ε (E2)](banks-errors-add-up.md)
- [Two changing calls were never audited (P10, H7, V21)](puts-were-not-audited.md)
- [Two equal entries under one reference counted once (I32)](equal-entries-under-one-reference.md)
- [Two files under one load id lost their common rows (B21)](two-files-under-one-load-id.md)
- [Two killed voters were said to have run out of memory (E3)](two-lost-nodes-blamed-on-memory.md)
- [Two lost banks could not be removed (J23)](two-lost-banks.md)
- [Two non-members shared a name (CB6)](two-non-members-shared-a-name.md)
- [Two parted banks removed each other, and both hubs published (M3)](parted-banks-remove-each-other.md)
- [Undated ids doubled if they were booked after they came (B16)](undated-ids-booked-later.md)
- [Under a German locale a dead voter was not known to be dead (H9)](locale-hides-a-dead-voter.md)
- [Unmerged repeats passed the bound on disk](repeats-pass-the-bound-on-disk.md)
- [Unreadable batches were not counted (T8)](bad-batches-were-not-counted.md)
- [UUIDs were taken for mistyped IBANs (IB2)](uuids-taken-for-ibans.md)
- [Wages crowded the money out of a watched flow](wages-crowd-out-the-money.md)
- [Wages spent the quota for watched flows](wages-spend-the-quota.md)
- [Watches showed unlike pairs of other banks, without limit (VB5)](watch-shows-unlike-pairs.md)
- [Watches that reach a merchant slowed its bank](watches-times-a-merchant.md)
- [Yen were saved as euros (G22)](yen-saved-as-euros.md)

## Bugs of release 0.6

- [Pages that were true and misled](pages-that-left-things-out.md)

## Since release 0.6

- [A row of negative length](a-negative-row.md)
