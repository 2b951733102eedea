# The advice for a wrong list of banks stopped a step short

**Found by** CI, where `DisagreeingSitesTest` failed on code that had passed it.

**How it showed.** A bank whose list was in another order is told to start on empty folders and load again. After that it refused every round with `lost_data`.

**Cause.** Such a bank accepts transfers and sends watermarks like any other, so emptying it is a real loss, and needs `accept-loss`. The advice did not say so. The test mostly emptied the bank before its
first watermark had left. With a pause of 8 s, which any operator would take, it failed at the first try.

**Fix.** The message and the runbook name the last step. Keeping watermarks back until the lists agree was the first idea, but it would hide the loss of acknowledged transfers. No cost.

**Test.** `DisagreeingSitesTest` now loads the bank, waits until the hub holds its watermark, follows the advice, and runs a round.
