# A live and a staging cluster each saved half of a topic (CA10)

**Found by** a tester of clients. Both had a bank `north`, and so the group `crosscut-north`.

**Cause.** A consumer trusted its group's other members to save at its bank.

**Fix.** It also reads any partition that has records waiting and stands still at its own bank for 8 s. Two readers double nothing. A group's name with the cluster in it
was rejected: it would break existing rights and dashboards, and not help a `--group` that is shared.

**Test.** `HistoryTest.twoBanksInOneGroupEachSaveTheWholeTopic`.
