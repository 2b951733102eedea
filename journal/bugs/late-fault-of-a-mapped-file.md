# A bad mapped page could escape the check for damage

**Found by** `DamageTest`, in one run of all the ledger's tests. Reading a file that had been cut short threw an `InternalError`, and no damage was reported.

**Cause.** Compiled code does not throw at the bad page. It goes on with a wrong value until it next enters the virtual machine, which may be after the check. In a small program, 20 faults of 20 came late.

**Fix.** Each check ends with a call into the virtual machine, `MappedFaults.raise`, in the ledger and for label tables. Then none of 20 came late. The first attempt only added a check further out.
The JVM promises no place for this error, so the test guards against a change there.

**Cost.** About 50 ns a checked read in that program, on a busy machine.

**Test.** `ScratchTest.aBadMappedPageIsReportedFromCompiledCodeToo`.
