# A payment that was booked, reversed and booked again counted 0 (I1)

**Found by** a tester of input files. Of two equal part-returns under one UETR, one was dropped too.

**Cause.** A UETR or TxId named an entry, though it names a payment, which may have many entries.

**Fix.** `Reports` gives the first booking of each sign the reference as its id, as before, and each further one a digest of the entry. To tell which is the
first in a later load, a transaction leaves traces: rows that are no payments, whose ids are digests, in the same batch as the payment. A load asks for them by
dry runs, under the bank's basis. A second booking with no undoing before it is refused until `--resume` or `--as-new`.

**Not taken.** Naming every entry by the bank's own reference: a statement that 0.5 saved would count twice, and so would each pacs.008. A second name in the
ledger would need a new format, and would not work during an upgrade.

**What failed.** A dry run only counted, so the load halved its questions until the answers agreed. A statement of 40,000 entries, half of them known, had not
loaded after 170 s. A dry run now says which rows it knows, and that load takes 15 s on a busy machine. Voters of 0.5 are still asked by halves.

**Cost.** Messages are read twice. A bank keeps up to five names for a transaction, and not one. **Test.** `ReportsTest` draws histories, cuts them into
statements and loads, and loads them again.
