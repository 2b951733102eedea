# On Kubernetes, a changed secret revoked no token (Y1)

**Found by** a reader of the code.

**How it showed.** It was not run. An init container unpacked the secret once, so tokens and certificates changed only with the pod.

**Cause.** Init containers run only as a pod starts.

**Fix.** That container is now a sidecar, which unpacks again when the archive changes. Mounting the secret in the node's container would show it the other voters' keys.

**Cost.** The manifest needs Kubernetes 1.29.

**Test.** `PackagingTest` runs the sidecar's script. No pod has run, and no API server has seen the changed manifest.
