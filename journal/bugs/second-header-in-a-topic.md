# The advice to add `--header` turned payments round (G7)

**Found by** a tester of feeds. Two files with different headers were piped into a topic. The 40 rows of the first were saved with payer and payee swapped.

**Cause.** The stop came before the earlier rows were saved. With `--header` given, another header was only a dead letter.

**Fix.** All before a header is saved first, and every header that is not the one in use stops the feed. A start also looks at each partition's next record, since a piped
file has its header in only one.

**Test.** `TopicFeedTest.aFileThatIsPipedIntoATopicIsNotReadByAnotherHeader`.
