# An export replaced the user's own files (CA1)

**Found by** a tester of clients. `run payments.csv --out .` exited with 0, and the input then held the rings' payments. The user's `payments.parquet` and `cases.csv` were gone.

**Cause.** To keep two exports from mixing, each deleted every name that any export may have, whoever had written it.

**Fix.** `clustering.json` lists the export's files, and only listed files are deleted. Any other file under a name that the new export needs gets it refused, and `run` checks that before its round.
`run` also refuses to replace its own input. While the manifest is away, a hidden file holds the list, so that the export after a killed one still goes through.
An export of 0.5 has no list, and is replaced whole as before.

**Not chosen.** Sizes in the list would also protect a file that the user has put over an export's. But a job that sorts `labels.csv` in place would then be refused the next night.

**Cost.** One more synced file for each export. Exporting into a folder that `central` wrote is now refused.

**Test.** `DraftTest` in `client`.
