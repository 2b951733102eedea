# A site that runs on its own

## The problem

A trial as one member's operator showed that the product assumed one trusted party with every key. `status` failed
with 401 on a bank's own token. The docs told banks to use their own authority, but P-384, RSA and even P-256 with
SHA-384 passed the start and then failed every handshake. Expired certificates and mismatched releases both read as
"cannot reach", and two releases with different protocols had the same version number.

Each failure had a known cause at some node, which threw it away. So the rule here is: refuse at the start what cannot
work, and keep the reason for what fails later.

## Authorities

`Connection` offered one signature scheme, `ecdsa_secp256r1_sha256`. In TLS 1.3 that list also limits the signatures
*on* certificates, which is why a P-256 key signed with SHA-384 failed. The list is now the JDK's. At the start a node
signs and verifies once to match its key to its certificate, and puts its certificate through the same check as a peer
would.

## Renewal

| Option | For | Against |
|---|---|---|
| Write new files and restart the node | No new code in the node | A restarting voter needs both others, so each renewal risks the site. It also forces an election or replays a rank. |
| Reload in the key manager (chosen) | No restart; also serves a bank's own tools | Key and certificate are two files, so a node can see half a renewal |

A half-copied renewal fails the key check, so the node keeps its old identity and tries again a second later. All
certificates of a site are made on one day with one lifetime, so the authority runs out with its nodes. `renew`
therefore signs the authority again with the same name and key. The JDK does not check a trust anchor's dates, so other
sites need no new file.

Workers serve no HTTP, so voters report their expiry. The first draft took it from the certificates seen in
handshakes. That is wrong after a reload: pooled connections and resumed sessions show no certificate, and the voter
would alert on the old date for good. Workers now tell the voters every 20 s.

## Naming another release

| Option | Why not |
|---|---|
| Bump each protocol's number by hand | JSON signals and round messages change without touching either number |
| Send a version after the handshake | Costs a round trip on every connection |
| The release in the ALPN name (chosen) | Even a patch release needs all nodes stopped |

The JDK's answer to an unknown ALPN name is a fatal alert, before either end is authenticated. The listener now agrees
to no protocol, finishes the handshake and sends its own name, so both ends know who the other is. Tried against the
last release, both a new hub and a new voter named their old peers, and after all nodes were upgraded the exported
labels were the same byte for byte.

## The bank's secret

Storing a hash of the secret in the log would make the first one permanent, and would need a migration. Voters instead
compare an HMAC of a random challenge at each start. "Exit if any voter differs" lets one wrong file stop the two
right voters, so a voter exits only when no majority can share its secret.

## Open files

`up` with 64 banks of three voters hung. The link process holds four sockets for each voter that a site's leader calls:
24,960 there, against a limit of 20,000. With six banks of one voter and a hub of three, that count gives 132 and the
process had 134 sockets and 131 other files. `up` now compares the count, plus 256, with its limit before it starts
anything.

## Capture

`audit` used to write all link traffic in the clear, with ids and round keys, for anyone who only wanted to export the
sparsifier. `capture` is now its own setting, off by default. It is what the privacy tests read, and it lets a reviewer
see what leaves a site on test data.

## A first burst of 401s

The alert was right, but a counter's series appeared with its first refusal. A burst within one scrape was a series
that began at 200, in which Prometheus sees no increase. Nodes now list those statuses at zero from the start.

## The runbook's steps, tried

With a bank of three voters and a hub of one, each run by `crosscut node`: a follower's folder was saved, more was
loaded and published, and all three disks were then erased. With the backup on one voter and an overrule, the next
round was refused as older than the last clustering. Loading both files again added only the lost one, and after
`accept-loss` the round had all its accounts. A hub started on an empty disk was healthy after 37 s and published the
next round number.
