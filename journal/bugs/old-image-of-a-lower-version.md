# An old image with its row's own version was never paired (KE2, KE3)

**Found by** a tester of clients. A table had a column `version`, so an update's old image had 1 and its new one 2. An update of the sign, the payer or the day left both rows, in a file, a batch and a topic.
In a Snowflake stream of such a table, every plain delete was a conflict.

**Cause.** All three readers took a version for a commit's, which both images share, and which a delete raises.

**Fix.** `RowVersions` serves all three. A higher version that finds an old image unanswered shows the versions to be the row's own. Then each name whose last image is an old one has gone.
It counts names, not records, so a repeated image shows nothing. To delete at every higher version of another name would have let a refund's update erase its payment.
In a net stream, an old image at the saved version applies if the column's name is plainly the row's own, such as `version` or `updated_at`. Under any other name it is still refused.

**Undone (FE6).** At first a plain delete applied so too. A tester of the fixes showed that it then erased the insert of its own overwrite, which has the same bytes. So it is refused again, until `--correct`, and its test is a known bug.

**A second fault (FE8).** That tester also had a payment's update keep its version while its refund's rose, and the payment was deleted. A row now stays if its new image at that version follows the old one, or differs from it.

**Tests.** `anOldImageMayHaveALowerVersionThanItsUpdate` in `ChangeFeedsTest` and `RecordsTest`, and `ChangeFeedsTest.aSnowflakeDeleteCarriesItsRowsOwnVersion`.

## Three more (KG4, KG5, KG6)

A second tester of clients found these.

| How it showed | Cause | Fix |
|---|---|---|
| A rename left the old row, after an update that had kept its version | Names were counted, so the second old image showed nothing | An old image that follows a whole update counts, if a higher version has a new image to spare |
| In a topic, a rename left the old row after a delete and a new insert | The old image differed from the last update's, and passed for late | An insert ends what was known of its name |
| One batch's updates of a payment and its refund were refused | The refund's new version was the payment's old one | An old image is no rename if its name is updated at a higher version |

**Tests.** `ChangeFeedsTest`, `UpdatesTest.aRowThatIsInsertedAgainMayThenChangeItsSign`.

## A rename beside an update that kept its version (KI10)

**Found by** a tester of clients, with a fuzzer of three rows an id. After an update that kept its version, another row's rename left its old row, and so did a rename and back.

**Cause.** Images are counted by name and version. Old, new, old at one version counted as answered, so the new image that followed seemed spare, and cancelled a later rename's old one. KG4's fix had only covered the name that was updated.

**Fix.** A second count takes each image for a real one, as long as a name's old and new images take turns. A row has gone if that count has an old image open up to its version, and a new one to spare above it.
A commit that is sent again whole shows nothing in it, in whatever order, and nor does any one image that comes twice.

**Cost.** Where the version is a commit, "old, new, old" at one and "new, old, new" at a later one now pass for a rename. That needs two commits in opposite orders, each with only its first image repeated. A row that keeps its version before and after a rename has the same images.

**Tests.** `RowVersionsTest` has seeded histories of both kinds. `ChangeFeedsTest.aRowMayBeRenamedAndRenamedBackAfterAnUpdateThatKeptItsVersion`.
