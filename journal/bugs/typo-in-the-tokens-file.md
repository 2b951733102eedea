# A typo in the tokens file stopped a site (R5)

**Found by** a reader of the code. One grant with the role `analysis` for `ANALYSIS` made every call fail with 500.

**Fix.** The last good file stays in force, and the trouble `tokens` gives the cause. Roles are read in any case, and a grant without a name,
roles or a whole hash makes the file unfit. A change is noticed by time, size and inode, and the file is synced when it is written, which was a lead.

**What failed.** The first version took a file that holds `null` for a good one with no tokens. The test found it.

**Cost.** A token that an unfit file leaves out works until the file is mended. **Test.** `WireTest`.

A tester of this fix then found that a misspelled `expires_at` was ignored, so that token never expired. Unknown fields now make the file unfit too (`WireTest`).
