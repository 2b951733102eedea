# A takeover gave an earlier refusal a false cause (RA4)

**Found by** a tester of the core.

**How it showed.** A round that had been refused for its k was said to be refused because the hub was replaced.

**Cause.** The new hub gave that reason to the last round that any bank had joined.

**Fix.** Of a round that it did not run, it says that no bank serves it and that only the other hub knows why. The log is as before.

**Cost.** None.

**Test.** `LostSitesTest`.
