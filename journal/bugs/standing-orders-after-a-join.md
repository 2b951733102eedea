# Standing orders were lost after a join (CB4)

**Found by** a tester of the counting fixes. February's undated file had January's rows and five within a bank that had joined. It passed for January's load again, also under `--as-new`: 10 transfers of 20.

**Cause.** A file's digest is the sum of its banks' parts, so it changes with the members. After such a change only the banks that had the earlier load were compared, and none of them sees a row within the newcomer. The same went for rows within a bank that had left.

**Fix.** A load's note also has the file's number of rows, how many had no member at either end, and a digest of the others that does not depend on the members. After a change of members the first number must agree, and so must the digest if the second does.
Calling every file with a row within the newcomer another file was weighed. It would double, under `--as-new`, the earlier files that are loaded again after a join.

**What is left.** Rows with no member at either end are counted, not compared. Two files of one length that differ only in rows which one of the loads skipped for that reason are still one load.

**Tests.** `WithoutIdsTest.aNewcomersRowsMakeItAnotherFile`, and the two after it.
