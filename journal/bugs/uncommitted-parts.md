# Parts of a failed write, and unfinished copies, were read (I18)

**Found by** a tester of input files. Folders worth 1,000 gave 2,000 and 1,600.

**Cause.** Markers were dropped unread, and every other file was a part.

**Fix.** `CommitMarkers` follows Databricks' `_started_` and `_committed_` files, and refuses a folder that lacks a committed part. A file with a name like a
copy's, or with no extension of data, is refused. No real Databricks was run.

**Test.** `PartsTest`.
