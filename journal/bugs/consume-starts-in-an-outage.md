# `consume` ended if it started in an outage (CA20)

**Found by** a tester of clients. It exited 1 after 5 s.

**Cause.** The start was outside the loop that waits.

**Fix.** It is inside. With `--once`, a start waits 30 s, as other commands do.

**Test.** `TopicFeedTest.aFeedThatStartsInAnOutageWaits`.
