# A bank that was lost in mid-round never learnt of its removal

**Found by** `ChangingMembersTest`, once, on a crowded machine. After 90 s the removed bank still complained of certificates.

**Cause.** From preparing its labels until a round is finished, a new leader answers no call, to save the round's bytes. Only the hub ends that, and it refuses a removed bank. So [the hub's note](two-lost-banks.md) rang unanswered for good.
I found this by reading, and the failing run's logs were gone, so it is the likely cause of that run.

**Fix.** A leader also answers calls while a hub refuses it and it reaches none. Answering whenever the hub is silent would have added handshakes to a committed round.

**Cost.** None for a member.

**Test.** `GatewayTest.aBankThatWasRemovedInMidRoundTakesTheHubsNote`, which failed before.
