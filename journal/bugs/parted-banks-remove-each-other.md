# Two parted banks removed each other, and both hubs published (M3)

**Found by** a tester of members and takeovers.

**How it showed.** North had the hub and south the standby. Each removed the other, and both hubs published a round 3.

**Cause.** With two banks one word is that of all the others, and a hub that was taking over then fenced only the rest.

**Fix.** A lone word removes an unheard bank only if the hub has a *muster*: it has heard both go by its epoch and members. The other hub's standing by, with the same members, also does.
Otherwise it waits for `promote --without`, and says so. A hub logs whom it is about to leave alone, so that it does not go on with the other bank if the answer is lost.

Asking only that a hub which takes over have a majority is too little: of three banks, one may confirm a removal, never hear of it, and then form a majority with the removed one.
That can still happen, and the first removal is then lost with its clerk. But the clerk's side has no muster, and does not publish.

**Cost.** If one of two banks is lost with the hub, an operator must act. Below level 3 a muster lasts only as long as its leader.

**Test.** `LostSitesTest`, and `OnePublisher` in the simulation.

**What the simulation still found.** Two of 15,000 seeds ended with two publishers. In one, a clerk's new leader told the hub that no change was logged, and its forerunner's proposal then was.
From level 3 a leader logs itself before it answers a poll, which voids such proposals. In the other, a hub that had just sent such a letter stood by, and vouched for its old members. It no longer does.

Six of the next 27,515 seeds failed. One had two publishers: the hub removed a clerk whose admission of a newcomer only the standby had heard of. It now logs that letter first too.
The others are not explained: `ANumberIsGivenOnce` in 204409, 217343 and 219985, just after a hub was emptied, and `OneResultARound` in 206218 and 210329, once every founder had left.
