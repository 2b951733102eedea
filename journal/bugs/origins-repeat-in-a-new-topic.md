# Different dead letters shared an origin (G27)

**Found by** a tester of feeds. After `--new-topic`, dropping repeated origins lost records.

**Cause.** An origin had only the topic's name.

**Fix.** It ends with the topic's id.

**Test.** `TopicFeedTest.aTopicThatIsMadeAnewIsReadFromItsStartOnItsUsersWord`.
