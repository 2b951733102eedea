# A topic dropped old images (KC8)

**Found by** a tester of topics. An update of the payer's bank left the old row.

**Cause.** Each record was judged alone, and an old image as no news.

**Fix.** `Images` pairs an update's images in one partition, and reads back after a start. If their names differ, the old one is saved as a delete first.
The first try checked the update with a dry run before that delete, but a bank refuses such an update while the old row stands.

**Cost.** The delete is a batch of its own. An update that is passed before its old image comes is a dead letter.

**Test.** `RecordsTest.anUpdateThatRenamesItsRowDeletesTheOldOneHoweverItsImagesAreCut`.
