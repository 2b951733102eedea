# What a site cannot know about itself

Three faults had one form: a node was started on something that it could not tell was wrong.

## A backup that is newer than the last cut

[Recovery](recovery.md) lets voters vouch for each other, and the hub knows the last published cut. A whole bank restored from this morning's
backup passed both, and published without the day's transfers. Only a witness outside the bank can tell.

| Option | Verdict |
|---|---|
| Peers' mirrors | No promise may depend on them, and inner transfers have none |
| Any `overrule` needs `accept-loss` | A site of one voter is never overruled |
| The row count or log position in each heartbeat | Tells the hub the second of each transfer at a quiet bank. New rows soon hide the gap. |
| A counter that the bank logs every second | Private, but the log is never idle, and it flags restores that lost nothing |
| **An encrypted watermark** | Chosen |

It holds the row count, and the key and position of the newest batch. Keys are already stored by position, so "does my log go through this?" is one
look-up, and a feed that resumes before the hub is heard cannot hide the gap. It is sealed afresh every second, also when nothing changed.

- **The restored bank would overwrite the evidence.** So a leader sends none until it has asked and compared, and none while a loss awaits
  an operator, who may well restore a second time.
- **A deposed leader can be shown its successor's.** It first proves that it is current, and only then calls anything lost.
- **The gateway keeps one signal for a site with no leader.** A watermark would displace the report that a new hub waits for, so it goes only just after the hub has spoken.
- **Not in the hub's log**, which would gain an entry a second for ever. Not only in memory either: restoring a local cluster restarts everything.
  Each of the hub's voters has a file, and takes the newer of two by a counter.

It costs about 130 bytes a second a bank between rounds, a tenth of that in one, and a round trip after an election. What was acknowledged
in the last second or two has no witness; closing that would put a link's round trip into every acknowledgment.

Tried by hand with three voters a site: a backup, another load, `down`, a restore. `status` said "It had at least 2,151,724 rows, and has 2,092,899",
the round was refused, and loading again gave exactly the first figure.

## A retired worker's key

| Option | Verdict |
|---|---|
| Admit only configured nodes | Workers join with no change to any other node |
| An X.509 revocation list | By serial number, but a renewed node has several; and it needs the authority's key, which a site may keep elsewhere |
| Mark workers' certificates as unfit for gateways | Does nothing inside the site, or for certificates already made |
| **A list of names, spread from any voter** | Chosen |

The check is at each call and not in the handshake, because connections last for weeks and TLS resumes sessions without looking at the certificate
again. Workers need the list too, as they obey any node of their site. So do other sites, to whom any of a site's certificates speaks for it. An entry
names the signing key, so a site that starts again under a new authority can reuse its names.

## A heap that is too small

A voter died of `OutOfMemoryError` in its checkpoint or its replay. It now counts as it reads, and ends with the `-Xmx` that it needs. An exception
would have passed for a damaged disk. Only what it really holds can end it; the size noted by the last run, or projected from the pages read so far,
only improves the advice. My first limit, 85% of the heap less 56 MiB, forgot the log that is being replayed: 206 MiB of UUIDs still killed a
voter at 256 MiB, and sometimes at 336. It is now 80% less 88.

A million accounts at `-Xmx400m` were refused for the hub's sake, which wanted 433 MiB, because all voters kept 64 MiB for batches and the log's cache. The hub
has neither, and now keeps a worker's 24. That round then published twice, with no full collection at the hub.
