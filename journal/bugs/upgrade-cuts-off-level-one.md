# A site at level 1 was cut off by its neighbours' upgrade (OA6)

**Found by** a tester of operators' tools, minutes after level 3 was added. A bank on 0.5 had a listed worker that never ran, so it had stayed at level 1. Once the hub was upgraded, every round was refused.

**Cause.** I followed the rule "offer the new level and the one before". But 0.5 has two levels, and a site can be at either without any hold.

**Fix.** This release offers levels 1 to 3. That costs nothing, as the one writer that level 2 changed still asks the level.

**Test.** `GreetingTest.thisBuildTalksToRelease05AtEitherOfItsLevels`.
