# What a voter serves

Three failures had one root: a voter decided what to serve from its log alone.

| Failure | How it showed |
|---|---|
| It knew of a clustering whose files it lacked | Seed 438952: hub-3 came back on an old disk and counted as serving. Its peers were killed, and it answered three reads with 503. |
| It refused reads while it caught up | On one-core hosts, for 48 to 84 s |
| It missed a publication and served the older clustering unmarked | Known from the code. The checker allowed 10 s, so no run failed on it. |

`ReadsTest` sets up each on real processes. All four of its cases fail on 68dc676.

## Files

| Option | Verdict |
|---|---|
| Store on all voters before the log names a file | One dead voter would stop publication, and a restarted one would still lack files. |
| Fetch the files while applying the entry | Ingest's entries would wait behind a copy, or for good behind a lost file. |
| **Serve a state of its own, which follows the log's once the files are here** | Chosen, by argument. Files normally arrive before their entry, so a healthy round waits for nothing. |

A file that every voter says it lacks counts as settled. Otherwise one lost file would keep a site unready,
and so without rounds, for good. My first version had a peer hash its copy before it answered. That broke a
test in which two damaged copies and half a good one make a whole, so a peer now says "lacked" only once a
copy from it has failed.

The served state also outlives a reload of the disk inside the process. Before, a voter that copied a
checkpoint stopped serving, although what it had in memory was as true as ever.

## Reads while catching up

A voter with no state of its own yet passes the read to a peer over HTTPS, with the caller's token. A redirect
would be less code, but clients drop `Authorization` when they follow one to another host. A call inside the site
would need a second copy of every route.

On real hosts a voter that was cut off answered 404 for a clustering that its peers served, and a client asks no other node
after a 404. Such a read is now passed on too.

## After a whole site restarts

No voter had a state to serve, so all answered 503 until one led and had replayed its log.

| Option | Verdict |
|---|---|
| Serve the checkpoint's state | It can be a clustering behind, whose files may be deleted |
| Replay the log up to its commit mark before the survey | The machine would hold entries of a disk that may then be turned away, and a long replay still gives 503 |
| **Save the served state in a file of its own** | Chosen. Reads need only that and the stored files, not the ledger |

It is the last resort, after the peers, and always marked stale. It denies no clustering, is not used if the voter has passed on a newer one, and names the site's authority, so another site's folder serves nothing.
Only the reads of clusterings use it: to the rest of the node, having a served state still means having caught up once.

## Why catching up took so long

I expected slow replay, and that was wrong: 11 MB of log replays in about 0.5 CPU-seconds. The voters were pinned to one core
each, killed under 30,000 transfers a second, and started again:

| Set-up | Ready after | Note |
|---|--:|---|
| 68dc676, 45 MB of log | 21 s | In the first minute the compiler took 15 of 31 CPU-seconds, and the log's threads 3 |
| 68dc676, one voter stopped for 25 ms in every 35 | 46 s | Its peers 11 s. It opened its HTTP port only at the end. |
| The same, with catching-up voters left out of teams | 38 s | One run each, so the gain is not certain |
| A busy loop on the same core, compiler at normal and at lower priority | 9 s, 13 s | One run, on two voters side by side |

So the cause is a cold JVM on a slow core. Replay is one thread, beside the compiler, the gateway's handshakes, clients that resend
their backlog and, before, a share of a round. I did not reproduce the 84 s itself. Three things changed:

- A voter that is behind is given no rank in a round.
- A small state is saved after 16 MiB of log, not 64. On real hosts the busy bank had 52 MB of log behind a checkpoint of 1 MB, and
  spent 14 of its 27 s reading and replaying it. It then took 17 s. A large state gains nothing from this.
- On a one-core host the compiler has normal priority. That was done for rounds.

A quiet bank took 23 s before the second change and 28 s after it, 12 of them between its election and the end of its replay. Its machines
were not slow, and I do not know where that time went. Refusing ingest at a voter that is behind might help, and was not tried.

## The stale mark as a lease

A leader waited 1 s for a silent follower, and the follower trusted its last bulletin for 2.5 s. Worse, it counted
from the bulletin's arrival, so one that had lain in a paused process's socket was as good as new.

| Option | Verdict |
|---|---|
| Ask the leader at every read | A trip for each look-up, against a target of 5 ms |
| Mark reads stale from the moment a bank is prepared | Every healthy round would show the mark, and a follower can miss that news too. |
| **A lease from the follower's own clock, which the leader waits out** | Chosen. A round that ends within 2.5 s of a voter's death waits for the rest of that time. |

A deposed leader could go on renewing leases for a second after its successor's election. So a leader renews only
while a majority has answered it within the shortest election timeout. The hub had not waited for its own
followers at all; it does so now, while the commit is on its way to the banks.

The checker's 10 s are gone: a read that is sent after a round was seen published must name that round or be marked.

## Details that the manual leaves out

- **404s.** One for `latest` has the header `Crosscut-Stale` if other sites may have a clustering. A voter that is behind never gives 404 for a case.
