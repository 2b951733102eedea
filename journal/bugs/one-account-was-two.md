# One account was two

K12 and F18 were found by a tester of input files, A6 by a tester of what nodes serve, O16 and the retry by testers of upgrades, and the last
three by a tester of clients.

| Showed as | Cause | Fix |
|---|---|---|
| K12: composed and decomposed accents were two accounts | Only IBANs had one spelling | `Ids.CANONICAL` composes them |
| A6: IBANs of nine countries stayed apart | The library lacked their patterns | A second registry is asked where the check digits hold and the first says no |
| K12: spellings that 0.2 stored stayed apart | Nothing joined stored accounts | This release's first entry moves their sums, day by day (`Rekeying`) |
| F18: padding and `="007"` came off only in files | Batches had their own reading | Both use `Ids` |
| O16: 0.2's clustering found an IBAN only as it was stored | Its table has that spelling | A look-up that misses tries the spellings that the ledger has |
| A batch that an earlier release had saved got 400 when it was retried | It was parsed, by new rules, before its key was looked up | A refused batch is looked up by its key and bytes |
| Padded Parquet ids, as text or as bytes, were other accounts | Parquet has no quotes to tell by | They are refused |
| With `--encoding`, a UTF-8 file in the same folder had `mÃ¼ller` | Any bytes are windows-1252 | An id that is also UTF-8 is refused |
| Standing orders with their dates in a Parquet struct passed for last month's | Nested columns read as empty | Their parts are further columns |
| Rings got new ids at the upgrade (a tester of the runbook; `LabelTableTest`) | A round sought canonical ids in a table of earlier spellings | The voter adds the canonical ids to its excerpts |

Entries of earlier releases still replay by their own rule, since voters checkpoint at different places and must number accounts alike.

Padded ids that a batch stored earlier are not joined to the bare ones: between quotes the padding is part of the id, and the ledger cannot tell
which it was. A batch that repeats such an id is refused instead, and `Literal-Ids: true` goes on with it.

`FormerDataTest` compares a ledger that was joined with one that always had one spelling, across reversals, restarts and a window.

## Cost

The first entry after an upgrade reads all account names, and all sums too if any account was stored twice. The log waits meanwhile. A bank that
holds a name in an earlier spelling reads its earlier names again after each start, and scans its last label table once for a round.
