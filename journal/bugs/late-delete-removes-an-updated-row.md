# A late old image deleted the updated payment (FD6)

**Found by** a tester of the feeds' fixes. In a Snowflake topic with no versions, an update changed the paying account, and its DELETE came after its INSERT had been saved.

**Cause.** The fix of FD1 gave the two images different names where the bank gives them one, as in [FD4](late-old-image-deletes-its-update.md).

**Fix.** That page's: images are named as the bank names rows.

**Test.** That page's.
