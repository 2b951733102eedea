# Sites that list the banks differently (O6)

**Found by** a tester of the operator's tools. One site's host list had two other banks swapped. Rounds failed for a false reason or,
when those banks' counts agreed, published conductances of 0.2 for true ones of 0.04.

**Cause.** Every message and log entry names a bank by its place in the list, and a node checked only its own place.

**Fix.** The name of the protocol, which both ends already agree on in the TLS handshake, now carries a hash of the list: of the
names inside a site, and of the names and authorities between sites. Both ends name the other in the trouble `banks`. Authorities are
left out inside a site so that taking a peer's new certificate, one voter at a time, does not split it.

The same tester's lead was right too: correcting the list then replayed the log under the new numbers, since only a checkpoint recorded them.
A voter's data folder is now tied to the list (`DataFolder`). A released folder is tied at its first start.

A later tester found that a site with new keys, which its peer had yet to `trust`, said only "cannot reach": TLS fails before the lists are compared. The end that dials
now gives `banks` for a handshake that fails over a certificate. The other end stays silent, since any stranger can call it.

**What lost.** The hash in the gateway's first packet: only the listener would have learnt why. Renumbering stored rows: every segment holds bank numbers.

**Cost.** 13 bytes a handshake. A site whose list was wrong must load again.

**Test.** `DisagreeingSitesTest`.
