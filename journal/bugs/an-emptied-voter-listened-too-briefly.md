# An emptied first voter could found a rival log

**Found by** reading, in the search for [another fault](a-new-voter-was-too-young.md) of the same test. It was not seen to happen unaided.

**How it showed.** A bank had grown from one voter to two. The first started on an empty disk and its first settings, while the second was briefly paused. It founded a log, and then stayed out until an operator set that aside.

**Cause.** It listens for 425 ms before it starts alone, and the second calls every 425 ms. In 25 such starts, the first call came as little as 85 ms before the decision. A crowded machine loses that much.

**Fix.** An empty disk listens for three calls. A disk with a log restarts as quickly as before.

**What is left.** No wait can tell a new site from one whose other voters are down or cut off. So the runbook has each change end with new settings for all voters.

**Cost.** An only voter's first start takes up to 0.85 s longer.

**Test.** `VoterChangeTest.norIfTheCallsOfItsFirstSecondAreLost`, which failed before.
