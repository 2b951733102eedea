# A dead broker of the dead letters stopped a healthy feed (KC3)

**Found by** a tester of topics. A consumer that started saved nothing.

**Cause.** Each start had to read the letters, and their topic was made with one replica.

**Fix.** They are needed only if a trail shows a letter ahead, the rules have changed, there is no trail, or a record is bad. An outage that one partition meets no longer interrupts the others.
Their topic gets as many replicas as the feed's.

**Test.** `RecordsTest.goodRecordsAreSavedWhileTheDeadLettersHaveNoLeader`, with a second broker.
