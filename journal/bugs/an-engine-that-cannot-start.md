# A bank whose engine could not start was healthy (T13)

**Found by** a tester of privacy and monitoring.

**How it showed.** After a slip in `CROSSCUT_ENGINE_OPTS`, `status --check` passed. Once a round was refused, only the hub had a trouble.

**Cause.** An engine's only trouble was that of replaced jars.

**Fix.** A node with such options starts a trial engine within seconds. So does any whose engine ended before it had connected, since that may only have been a kill. A failed trial is the trouble `engine`, and is repeated until one starts.

**Cost.** One short process at each start of a node that has such options.

**Test.** `EngineTest`.
