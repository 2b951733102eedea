# A rebuilt hub had a bank free published labels (M2)

**Found by** a tester of members and takeovers.

**How it showed.** The hub was lost when one bank of two had heard its commit. Rebuilt, it called the round published, and the other bank answered 404.

**Cause.** Its directives said that the round was over before it had adopted the clustering. The simulation checked this only with two hubs.

**Fix.** While a bank serves a clustering that the hub lacks, or one is unheard and the hub did not see its last round end, prepared banks are told of no round. Banks on 0.5 then keep their labels too.

**Cost.** They keep their cut until the hub has heard or removed every bank.

**Test.** `LostSitesTest`, and `NoBankIsLeftOut`, now with one hub as well.
