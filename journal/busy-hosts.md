# What a host does to a voter

## Page faults hold up collections

A thread in a page fault cannot stop for a safepoint, so one slow read of a mapped file stops the log's threads too. A thread in a system call holds up nothing.
Blocks, and passes over files of names, now wait for their pages in `madvise(MADV_POPULATE_READ)`.

One thread read a cold file of 1 GB in scattered megabytes, and another asked for a safepoint every 2 ms. Three runs each, on a loaded machine:

| | Longest wait for a safepoint, ms | All waits, ms | A warm read of 4 KB, ns |
|---|---|---|--:|
| Faults | 18, 54, 96 | 648, 966, 1,680 | 630 |
| Awaited | 3.2, 6.8, 0.8 | 25, 50, 14 | 1,500 |

Single look-ups in the dictionary's tables and in the index of names still fault, since a system call costs many times what they do. They matter once those files leave the cache.
Copying in C instead would turn a bad disk's `InternalError` into a crash, and reads by channel would need a descriptor for each file.

## The rest

| What happened | Cause and remedy |
|---|---|
| A pause dropped all calls beyond 50. | Jetty's default queue. It is now 1,024, as at the other ports. |
| A mistyped `-XX:` option was ignored. | One flag exists only on Linux, and was excused by ignoring all unknown ones. It is now added only there. |
| As root, a node's collector ran at nice −4. | The policy that lets us lower priorities also raises the JVM's own. They are now mapped to 0. |
| Spare memory was lent by the host's figures in a container. | Each limited control group above the process now counts too, with its cache of files as free. |
| The manifest's limit on CPU would stop the log with the engine. | It has only a request, from which the JVMs get their number of cores. This was not tried on Kubernetes. |
| `admit` and `leave` gave up after 2 s. | If no site answers by then, they ask again for 15 s. |
| A round's files shared the log's disk. | `temporary` in `node.json` moves them. |
