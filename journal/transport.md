# The transport

Nodes need calls within a site, all-to-all exchanges among workers, and links between sites on which
every byte is counted. Figures are from loopback on a 32-core machine that other work was loading
(load 11 to 15), with both ends in one JVM.

## Plain TLS sockets rather than gRPC

The traffic promise counts TLS and retries, so the meter has to sit below TLS. With a JDK
`SSLSocket` layered on a socket of our own, that is two small stream wrappers. We did not build a
gRPC version. A prototype gave 630–740 MB/s for gRPC and 1,150 for plain Netty, and gRPC needed a
larger flow-control window to fill a long link.

| Two nodes exchanging 8 MB each way, two runs | MB/s each way |
|---|---|
| A system call for each TLS record (63b1957) | 562, 576 |
| Records gathered into 64 KB writes (kept) | 761, 694 |
| Into 128 KB writes | 793, 769 |

We kept 64 KB, since a worker holds these buffers for each of perhaps a hundred peers. The aim of
1 GB/s is met only by adding the two directions. An exchange of a few bytes takes about 0.1 ms, and
a call 0.3 ms.

A cold JVM moves its first 8 MB at 40 MB/s and the next at 120–150, until the cipher is compiled. We
expected to need a warm-up for that. On a shaped link it cost 19 ms (below), so there is none here.

## A connection for each call

Multiplexing calls needs chunking, fairness and flow control to keep a heartbeat from waiting behind
a shard. Giving each call a pooled connection to itself needs none of them, and a timeout is just a
close. It had two traps:

- `SSLSocket.close` waits for a blocked writer, so a paused peer would block the timeout too. We
  close the socket underneath.
- The first version closed the connection on every timeout. Rereading it showed that calls with a
  timeout shorter than a cold handshake would then never connect at all. A call that times out
  unsent now leaves its handshake running for the next.

## Finding the other site's leader

Dialling on demand costs TCP, TLS and a greeting: about 0.75 s at 250 ms, for each voter tried. It
also puts handshakes inside the round's byte count. So every voter keeps a session to every voter of
every other site, and a new leader only announces itself. Restarts made that too dear, and
[only leaders hold sessions now](sessions.md).

| Ten sites of three voters, shaped | |
|---|---|
| From a new leader taking over to the hub hearing it, on a 250 ms link | 0.129 s |
| Handshakes, once | 810 connections, 2.5 MB |
| Idle traffic on all 45 links, by the link process | 5,657 B/s |
| The same by the leaders' meters | 5,678 B/s |

The price is start-up: those 810 handshakes and the keys took 41 CPU-seconds, much of it probably
compilation. Sessions between standbys use TCP keep-alive and no pings. Pings there would be seen by
the link process and not by the leaders' meters, and by our arithmetic would pass 2% of a small round.

In whole rounds on 100,000 accounts, the meter and the link process differed by 0.20% with one node
a site and 0.05% with three.

## Signals, bulk data and resuming

Priority within one connection does not help, because the wait is in the kernel: 4 MB of send buffer
is 19 s at 1.7 Mbps. Signals have their own connection.

| 200 Mbps, 250 ms | Ideal | Measured |
|---|---|---|
| 6 MB, the first of a cold JVM | 0.365 s | 0.387 s |
| 6 MB, later | 0.365 s | 0.367 s |
| 100 MB | 4.125 s | 4.142 s |

The link process has its own window, so this says nothing about the kernel's. On real hosts, links
to the hub are striped over three connections, since Linux lets one have 4 MB in flight and the link
holds 6.25. Striping is tested for correctness but was not timed here, nor was TCP's slow start.

There are no acknowledgments. A sender keeps an attempt's messages until the attempt ends, and a new
session opens by saying which chunk is the first lacking. A second attempt sends a body that the
receiver holds as its hash. Hashing every body on arrival would have charged all rounds for the rare
failure, so nothing is hashed until a second attempt opens. The loss is that one bank may resend to
another before it hears what is held. Uploads to the hub, which are most of the bytes, are covered.
Messages [later came to belong to the round](failure-in-its-site.md#the-gateway), and senders now hash them all.

## Keys

One consortium authority would be a key that opens everything, and someone would have to hold it.
Instead each node has the list of all sites' authorities, and the one that signed a certificate says
which site is speaking. Keys for 1,000 nodes take 1.2 s (12 CPU-seconds).

## Details that the manual leaves out

- After a leader's crash, the count of a round's bytes may be a little too high.
  It misses only handshakes and heartbeats whose two ends both crash.
  The refused calls of a bank that is no member count too, at an estimate that stands as sent by the site that it calls. An applicant costs about 2 KB a second, and a site counts at most 16 KiB a second of such calls.
- **Long waits.** To save heartbeats in a long wait, banks stop watching each other, and mark their reads stale until the round ends.
