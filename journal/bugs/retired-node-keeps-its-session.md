# A retired node kept its session

**Found by** a reader of the code, and shown by a tester of the operator's tools. A worker's key, used for a gateway before it was retired, kept its session with the hub.
When the real voter was down for 30 s, the hub took that node for the bank and published its rows.

**Cause.** Only the handshake asked. **Fix.** The gateway asks about each open session four times a second.

**Cost.** None. **Test.** `GatewayTest.aNodeThatIsRetiredLosesTheSessionThatItHad`.
