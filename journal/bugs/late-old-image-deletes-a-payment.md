# A late old image deleted another payment (FD1)

**Found by** a tester of the fixes to feeds. A Snowflake stream had each update's new image first. An update of a refund deleted its payment, with no dead letter.

**Cause.** The fix for [dropped old images](topic-drops-old-images.md) took an old image with no version for the start of a later update, and any new name of its id for that update's end.

**Fix.** `Updates` counts each name's images, and deletes a row only while it has had more old ones than new. An old image that differs from its name's latest new one is late, and deletes nothing.

**Cost.** In such a stream, a sign that changes and changes back has the same images as two rows updated in one commit, one of them in no field that is read. The last image is then a dead letter. A start reads back 20,000 offsets.

**Why that stays.** DELETE 100, INSERT -100, DELETE -100, INSERT 100 must leave one row if they are two commits, and two rows if they are one. Only what the bank held before the first tells, and saving them changes that.
Asking the bank before each delete would settle this order, but not those with a new image first, which is judged before its old one has come. That was weighed, and not built. `UpdatesTest` has the known bug.

**Test.** `UpdatesTest` shuffles seeded commits and compares with a model.
