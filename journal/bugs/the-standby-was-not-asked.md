# The standby's watermark was never asked for (RA7)

**Found by** a tester of the core.

**How it showed.** A bank was rolled back while the hub was rebuilt. A round lacked 500 transfers, of which the standby had heard.

**Cause.** A bank asked only the publishing hub, took its empty answer for proof, and then overwrote the standby's watermark.

**Fix.** The standby is [a witness like any other](only-the-hub-was-a-witness.md).

**Cost.** With a silent standby, a bank's new leader joins a round up to 6 s later.

**Test.** `WitnessesTest`.
