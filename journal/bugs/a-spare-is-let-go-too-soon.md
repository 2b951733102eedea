# A parted rank's spare was let go after three seconds

**Found by** `WorkersTest`, once the hub's several runs had made a replay longer.

**How it showed.** Two hub workers were parted for good. The log said that one "has recovered", three seconds after each spare had begun, and the hub started its attempt again.

**Cause.** A parting is a wait in which no byte comes from the sender's rank. The spare has that rank too, so its greeting restarted the clock. Three seconds without blame then counted as recovery. No longer replay could finish when the parted sender was the one blamed.

**Wrong guess.** That the machine was too busy. The same lines came at the same intervals on two machines.

**Fix.** While a parted sender has a spare, only the missing message ends the parting.

**Cost.** After a false alarm, the spare stays until one piece of at most 1 MiB has arrived.

**Test.** `TeamSimulationTest`. Its seats heard no bytes at all. Now a new seat greets the others, and two tests failed within six seeds before the fix.
