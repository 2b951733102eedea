# A late witness turned a doubt into a loss

**Found by** `RestoredSitesTest`, once, on a crowded machine. A restored bank that only *may* lack transfers said that it does. It refused rounds either way.

**Cause.** Another bank can still hold a watermark from during an earlier, accepted loss. If that arrived after the leader had logged its new doubt, it was compared with the doubt, and seemed to name an unknown loss. I found this by reading, and the failing run's logs were gone, so it is the likely cause of that run. A wrong guess was that the cut link had delivered a newer watermark.

**Fix.** Testimony is compared with the loss that the tenure last saw accepted, and with that loss's own leap. No cost.
My first version used the newest leap, and a reviewer showed that this could leave a proven loss a mere doubt. The second only let testimony name that loss, and the test failed again: a loss's id changes while it is logged.

**Test.** `LateWitnessTest`.

## A replay recalled it too

A voter that is catching up passes through the entries between a loss and its acceptance, and showed `lost_data` meanwhile. That trouble now goes by a state that has caught up.
The test is `ServedStateTest`.
