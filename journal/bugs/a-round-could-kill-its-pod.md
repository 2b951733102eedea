# On Kubernetes, a round could kill its voter (Y2)

**Found by** a reader of the code.

**How it showed.** It was not run. Node and engine could each take 75% of a container, which is killed whole when it passes its limit.

**Cause.** The engine relied on being killed alone, as on a host.

**Fix.** The manifest gives the node's heap a quarter, and has the engine take only what that and 1 GiB leave. Memory that the engine lends to temporary files counts within its own limit.

**Cost.** In 16 GiB the engine has 10.7 and not 12, and the node 4.

**Test.** `EngineHeapTest` has the sums. No pod has run.
