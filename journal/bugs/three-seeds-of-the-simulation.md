# Three seeds of the simulation of rounds (J27)

**Found by** a run of 17,059 new seeds. The schedules have changed since, so these replay only on release 0.5.

| Seed | Cause | Fix |
|---|---|---|
| 1000596 | A clerk had logged an admission that the hub had not heard of. A new leader then had it log a removal, which lacked the newcomer's word. | A clerk takes a change only in the [poll](withdrawn-word-counts.md) that it has answered, and only while it goes by the hub's members. |
| 1003981 | A bank was cut off just before a commit, and removed a second later. The next hub finished the round at once, while that bank still served unmarked. | Such a round is finished only after the 9 s in which a bank marks its reads. |
| 1003349 | A link kept breaking for under 6 s, so a repeated message never arrived while its bank counted as reachable. After 10 s all sites began again, which cost time only. | Those seconds count only while no heartbeat is overdue. With that alone, the seed passes on 0.5. Breaks of under 4 s can still do it. |

**Test.** The simulations of `MembersTest` and `StandbyTest`.
