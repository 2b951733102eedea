# An update of the sign or the payer left the old row too (I29)

**Found by** a tester of input files. Two updates gave 6,500 for 3,600.

**Cause.** Both are part of a name, and the old image was dropped unread.

**Fix.** In a file, an old image takes its row back if its update has another name. A batch with both images is refused. With no old image, `Orphans` asks the
banks, and refuses an update of an unknown name whose id is saved with the other sign or another payer. A batch with no old image is still saved under the new
name.

**Cost.** A file that updates rows which it does not hold is read twice. **Test.** `ChangeFeedsTest`.
