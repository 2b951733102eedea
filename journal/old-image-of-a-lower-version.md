# An old image with its row's own version was never paired (KE2, KE3)

**Found by** a tester of clients. A table had a column `version`, so an update's old image had 1 and its new one 2. An update of the sign, the payer or the day left both rows, in a file, a batch and a topic.
In a Snowflake stream of such a table, every plain delete was a conflict.

**Cause.** All three readers took a version for a commit's, which both images share, and which a delete raises.

**Fix.** `RowVersions` serves all three. A higher version that finds an old image unanswered shows the versions to be the row's own. Then each name whose last image is an old one has gone.
It counts names, not records, so a repeated image shows nothing. To delete at every higher version of another name would have let a refund's update erase its payment.
In a net stream, a delete at the saved version applies if the column's name is plainly the row's own, such as `version` or `updated_at`. Under any other name it is still refused.

**Cost.** As with no versions, such a delete also erases the insert of its own overwrite, if that came earlier and apart. It has the bytes of a plain delete.

**Tests.** `anOldImageMayHaveALowerVersionThanItsUpdate` in `ChangeFeedsTest` and `RecordsTest`, and `ChangeFeedsTest.aSnowflakeDeleteCarriesItsRowsOwnVersion`.
