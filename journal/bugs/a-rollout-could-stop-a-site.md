# A rollout could stop a site (Y3)

**Found by** a reader of the code.

**How it showed.** It was not run. With `Parallel` pods, Kubernetes is reported to delete one while another is down, whatever `minReadySeconds` says.

**Cause.** The manifest left restarts to the controller.

**Fix.** Its strategy is `OnDelete`, and the manual has the steps.

**Cost.** An operator deletes each pod.

**Test.** `PackagingTest` only reads the manifest.
