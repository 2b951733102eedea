# Probes, the image and Kubernetes

`/readyz` is the node's own `ready`, and not `status --check`: a cut link must not take a bank's voters from its clients. `/livez` says only that the node answers. No restart mends
a lost quorum, and two restarts within moments [can stop a site](bugs/second-restart-stops-the-site.md).

The manifest has no shared Service for clients, because a certificate names only its own voter.

## What was checked

- kube-apiserver 1.34 accepted the manifest with strict validation. Its controllers made the pods `north-1` to `north-3` and their claims, in a namespace that enforces `restricted`.
- Buildah 1.28 built the container file, on a local base of Debian 12 and Temurin 25.
- Three voters ran from that image as user 7400, on read-only configuration that the manifest's own `tar` command had unpacked. They were live and not ready while their names did not resolve, and ready afterwards.
  One that came back at another address was ready within 20 s.

No kubelet, container engine or image registry was at hand. So no pod has run, and the default base image, the read-only root, the volumes, the network policy and links between clusters are untried.

## Details that the manual leaves out

- The API server of Kubernetes 1.34 accepts the manifest.
