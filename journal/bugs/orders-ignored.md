# Nodes ignored their leader (N10, O7, O8)

Found by testers of networks and of the operator's tools. After two short stalls of a leader, or a restore beside a running worker, or a
voter's move to other ports, a round ran for minutes while `status --check` passed.

**Cause.** A node obeyed only a higher term, or a higher serial in the same term, and answered either way. A leader that stalls has a second
tenure in one term, whose serials began again, and a restore repeats or lowers the term. A worker took voters' addresses only from its own file.

**Fix.** Orders name their tenure by a random number, which is in the team's name too, and serials belong to the process. A tenure holds a
node only while it keeps calling: after 3 s of silence the node obeys another, and presents itself as restarted, so no leader counts on what
it said before. A node that does not obey fails the call. A worker takes the voters' addresses from its leader.

**Tests.** `AllegianceTest` has the rule, and `MembersTest` the addresses. The testers' three scripts pass on real processes.

**Cost.** About 30 bytes an order. A worker must be able to reach each voter at the address that the leader has for it.
