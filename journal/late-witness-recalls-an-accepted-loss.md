# A late witness turned a doubt into a loss

**Found by** `RestoredSitesTest`, once, on a crowded machine. A restored bank that only *may* lack transfers said that it does. It refused rounds either way.

**Cause.** Another bank can still hold a watermark from during an earlier, accepted loss. If that arrived after the leader had logged its new doubt, it was compared with the doubt, and seemed to name an unknown loss. I found this by reading, and the failing run's logs were gone, so it is the likely cause of that run. A wrong guess was that the cut link had delivered a newer watermark.

**Fix.** Testimony may name the loss that the tenure last saw accepted. My first version also let that loss cover all older testimony. A reviewer showed that this could leave a proven loss a mere doubt. No cost.

**Test.** `LateWitnessTest`.
