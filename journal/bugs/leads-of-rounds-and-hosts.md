# Six leads from testers of rounds, disks and the operator's tools

| Lead | Finding | Fix | Test |
|---|---|---|---|
| `status --check` passes after a round has used up its 64 attempts | True: only a site's own refusals were noted | The hub reads that refusal from its log, and has the trouble `round` until a publication | `aFailureThatRecurs` in the simulation |
| Bad bits in a porter's spool | The checksum catches them. But a rank then asked for 5 s, and shunned the porter for 20, so all its other bodies crossed a link again | A porter that answers with a failure loses only that body | `RoutesTest` |
| A heap under 512 MiB | The JVM would not start beside the launcher's `-Xms512m`, though refusals ask for such heaps. Likewise `ingest` under 256 MiB | The launcher and local clusters lower their own least heap | `LauncherTest` |
| A killed `hosts` leaves a folder that it then refuses | True | It marks the folder as a first `up` does, and goes on unless a node has data there | `HostListTest` |
| A restored bank needs about a minute to reach the hub | 47 s on three busy cores: 16 to start and elect, and 30 in which other sites do not believe so low a term | None. That wait keeps a deposed leader from being heard. It costs only time, and ingest does not wait for it | |
| Ingest was back over 3 s after a leader's death, at a load near 290 (K25) | Not seen at a load near 75: six deaths on three cores cost 1.0 to 2.2 s. The load of 290 was not tried | None | |

The two machines that vanished at full size, also K25, cannot be traced on one machine.
