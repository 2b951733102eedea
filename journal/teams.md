# Keeping a team running

## The problem

The first two tries at full size made fifteen attempts and published nothing. Three ended because a
live worker "does not answer", and every ending sent all nine banks back by a minute. Two workers that
lost each other while both reached their leader hung the round, a worker awake a tenth of the time was
never replaced, and a round that did not fit was found out by killing nodes.

Detection had no good setting. A short limit takes a collector's pause for a death, and a long one
leaves a team waiting. So the aim became to make a false alarm free.

## Options

| Option | Cost of a lost rank | Cost of a false alarm | Verdict |
|---|---|---|---|
| A new attempt | All that the site has computed | The same | What there was. Kept as the last resort. |
| Checkpoints of each rank's state | Since the last checkpoint | The same | Not built. A rank holds 1.5 GB and sends 0.9, so one checkpoint costs more than the whole log, and every stage would need a format. |
| Replace the suspect, and replay from its peers' logs | One rank's computing so far | The same | Not built: the alarm is still dear. |
| **Race the suspect against a replay** | One rank's computing so far | A spare's time, and the logs sent once more | Chosen |

A rank may thus have two seats. Senders feed both from their log, and receivers keep the first copy of
each numbered message. One mechanism then serves a new team, a broken connection, a dead node, a slow
one and a parted pair: a connection begins by asking how many messages the receiver has.

Replay needs deterministic ranks, and I did not want a right answer to rest on that. Each stream
carries a running hash. A receiver refuses a message whose predecessors differ from those it has, and
after any replay the leader checks that the hashes of all that was sent and received cancel. The first
check alone is not enough: a replay could differ in its last message to one peer, and go on to feed
another.

The log is cheap. In a profile of a one-core worker through full-size rounds, the first twenty
writes recorded took 1 to 6 ms each, and all network threads together had 7% of the samples of Java code.

## What real machines corrected

One full-size bank on 44 one-core ranks, with alarms at 1.5 s:

- Four healthy workers stalled within 2 s of each other, perhaps on first touching memory. No attempt was lost,
  and each spare was let go after 3 to 4 s. But three of the spares were voters, the leader among them.
  Voters now stand in only after 5 s, silence counts from 2.5 s, and one stall, however long, no longer
  counts as being "stopped most of the time". Time in which the process used its core does not count.
- A rank that was far too large was replayed at three nodes in turn. Nodes exit when they run out of
  memory, so they cannot say why. They now report whether the last collection left the heap 70% full.
  Two such deaths at one point of the program refuse the round, and such a rank never goes to a voter.
  Refusing at the first would turn a chance kill of a full worker into a refusal.

With nine banks, the hub's 131 ranks each waited for up to 18 messages, on a connection each. Every
change of leader then cost over a thousand handshakes, and the hub lost eleven leaders in 40 s. A rank
now waits with one call, and uses at most six connections to its leader. This was one of several
changes against that storm, and was not measured by itself.

The first two published full-size rounds, on 527 ranks, raised no alarm.

## Slow machines

In those rounds a stage's slowest hub rank was busy twice as long as the middle one, and the tenth
slowest 1.5 times. A node's busy time in one round had a correlation of 0.66 with the next, and the
slowest node was among the slowest in both.

| Option | By arithmetic, on the hub's `regions` | Verdict |
|---|---|---|
| Replay a slow rank at a spare | At twice the speed it only draws level as the round ends | Not built |
| Shares in proportion to speed | The slowest at perhaps 1.3 times | Not built: every partition would need weights, and the fast ranks more heap than they have |
| Leave out the slowest tenth | About 1.55 times, on 11% more work each | Not built, for the same lack of heap |
| **Make the slowest the spares** | From 2.0 to between 1.6 and 1.8, for nothing | Chosen. It needs an earlier round, and slows a replay. Its gain has not been measured. |

## What the simulation found

`TeamSimulationTest` runs the real lineup, pulses and supervisor under eight kinds of fault. Its first
runs found four faults in a design that I had thought through.

| Fault | Cause | Remedy |
|---|---|---|
| A one-way parting was "recovered" from again and again: 93 s for 14 s of work | The spare's messages free the team, and the first seat then keeps pace with it | Such a spare wins by reaching the point of the parting |
| A drowsy spare was dismissed and chosen again for ever | It was the only one | A node that was passed over gets one more seat |
| The wrong end of a parting was blamed in each new team | One pair says nothing of which end is bad | Partings are remembered for the round, and the node with most is blamed |
| With three faults, 1 seed in 3,000 never ended | Blame moved round a ring of nodes | Four stand-ins a rank, and then the team ends |

4,000 seeds of each scenario passed after that, and 600 with the later thresholds.

## With real processes

`WorkersTest` kills, pauses or parts a worker at each of three sites in one round. With
`-Dcrosscut.allFaults=true` that is 15 rounds and 45 faults, and none cost an attempt. The fault test
later met one replay in about 95 whose messages differed. The hashes caught it, at the cost of one attempt.

600,000 accounts, two banks of five one-core ranks and no spare, one run each on a machine at load 130:

| Round | Seconds | |
|---|--:|---|
| No fault | 9.6, 5.6 | |
| One worker awake 50 ms in 500 | 17.1 | Another took a second rank after 7 s. It used to be 4 to 7 times slower. |
| A pause of 4 s | 10.1 | No alarm |
| A worker killed | 5.9 | |

A million accounts on nine banks with `-Xmx400m` published. With 200 MB the round was refused within
1.7 s, and no node died. A bank's voter there was still given its rank, which is why 64 MB of a voter's
heap now count as taken. By arithmetic that also refuses the first case, for the hub's sake, although it
fitted: it expects 291 MB and now has room for 264. The hub [no longer keeps that room](witness.md#a-heap-that-is-too-small).

## Exchanges

An exchange wrote to every rank, even with nothing to say. Skipping empty messages needs the receiver
to know who will write, which costs a reduction, and does nothing for short ones. A grid, as in
KaMinPar, covers both: bodies up to 4 kB travel in bundles along a row and then a column, and sums are
added on the way. A rank of 354 sends at most 36 messages in place of 353.

CPU for one rank and exchange, in ms, over TLS on loopback, in one JVM on a loaded machine:

| Bytes to each rank | 45 ranks, direct | Grid | 64 ranks, direct | Grid |
|--:|--:|--:|--:|--:|
| 0 | 5.3 | 1.4 | 11.4 | 2.9 |
| 500 | 5.8 | 2.2 | 11.8 | 4.0 |
| 4,000 | 6.6 | 3.2 | 13.9 | 10.5 |
| 8,000 | 7.4 | 8.4 | 13.1 | 13.9 |

So a dense exchange of large bodies pays about 1 ms more. "Direct" is a loop of sends and receives on
the same wires.

## Leases

A follower serves unmarked only under a lease, and a leader renews leases only while it has no
successor. It inferred that from a majority's recent answers, trusting Ratis to withhold their votes.
Ratis withholds only pre-votes. `PledgeTest` asked the follower of a live leader for a real vote, and
got it. The voter now keeps that promise itself, also across a restart, which can delay the first
election after one by 0.64 s.

## Not done

- **A team does not outlive its leader.** The new one would have to adopt the seats, and ranks to send
  their messages to its gateway again. The site starts again, and keeps only finished stages.
- **A replay in such a later attempt fails** if the team reused a stage that the spare never had. The
  step numbers and hashes catch that, and it costs one more attempt.

### On 292 real machines

Loopback makes a message too cheap. On 292 one-core machines, whose network runs in software, each size was sent 3 to 30 times in one
round, from a scratch build. Wall milliseconds for one exchange:

| Bytes to each rank | Direct | Grid |
|--:|--:|--:|
| 0 | | 53 |
| 500 | | 100 |
| 1,500 | 380 | 83 |
| 4,000 | 320 | 150 |
| 14,000 | 700, the mean of a cold and a warm series | 380 |
| 100,000 | 1,400 | |

A sum over the tree took 33 ms. So a message of its own costs 1.1 ms and a megabyte 45, and a second hop pays up to about 20 kB, not 4. The limit is now 16 kB.
The plan had priced an empty exchange at 66 ms for this team. A whole round on a million accounts took the hub 7.7 s, which is the price of its 71 exchanges and its sums.

## Details that the manual leaves out

- If the workers are many, or have far more cores than the voters, only they compute. Otherwise the hub's voters compute too, one on each machine, and at a bank its fastest follower does.
