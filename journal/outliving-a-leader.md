# A team that outlives its leader

## The problem

A change of leader ended the site's team. A new attempt kept only a bank's share, or the hub's merged graph and solution once they were finished. By the stages of the
219 s round, a bank's leader that died at the end would cost about 85 s, and the hub's as much late in the solve. The aim is at most half a round. All that the hub's leader had
taken also crossed the links again, and a bank's upload is already within a tenth of its 1 GB.

## Options

| Design | Cost of a leader | Verdict |
|---|---|---|
| Keep more stages between attempts | The unfinished stage, and an election | Each stage needs its own test of its inputs, and a replay fails where a stage was reused. Not built. |
| The attempt itself passes to the next leader | An election | What an attempt has sent and taken would have to be replicated, and the rule that one tenure computes it dropped. Not built. |
| **A new attempt takes over the old team** | An election, a round trip to the hub, and handing the messages to the new gateway | Chosen |

The third changes nothing in the control protocol or its simulation. An attempt need only send all its messages and take all that its result rests on; nothing says that
it must compute in between. So a seat keeps the bodies that it has sent and the hashes of those that it has read. At a new leader it sends the former again, and compares the latter and its brief. It
reports a result only when all match, and a mismatch is an ordinary lost attempt.

The bodies stay in the heap: about 1.3 bytes a pair, beside 67. Since they are held anyway, a rank no longer waits for its gateway when it sends.

Three details came from asking what the worst moment is:

- A bank's leader may die after its result is logged, in the two or three seconds before the commit. A finished team therefore stays until the round is over.
- A deposed leader's "the attempt has ended" would have killed the team. It now says only that its desk is closed, and the rank waits for orders.
- A new leader's first orders had no plan, which meant "leave". Until it has a plan, they now mean "carry on".

## Measured

Two banks of three voters and eight one-thread workers, a hub of three and five, 1.2 million accounts and porters, on one machine at a load of 100 to 160. One round each, and the
builds differ in other work too, so only the bytes are precise.

| | Before, 2ffca734 | After, cede4d99 |
|---|--:|--:|
| The round before each fault | 8.1 s | 10.2 s |
| A bank's leader killed while the hub solves | 16.0 s | 10.3 s |
| The hub's leader killed while it solves; 5 s are its patience | 14.4 s | 12.4 s |
| A bank's further bytes then | 15% and 21% | 1.5% and 1.6% |

The bytes are a change of their own. With the team kept, but every body sent to the new leader as before, they were 25% and 39% more in a like run. Now a long body that went to
an earlier leader is only named, as if a porter had it that cannot be reached, and comes when a rank asks. A new team asks for all at once, since one round trip a body would be slow.

## The spare

A replay costs the rank's computing so far, and at full size that was 26 to 28 s. The spare was the worst node for it: the slowest worker, with a heap that it had never touched.

| Option | Verdict |
|---|---|
| A standby that shadows a rank | It is warm, but for one rank in 70. Not built. |
| Checkpoints | As in [teams](teams.md): a rank holds more than it has logged. Not built. |
| **The idle node with most cores** | Followers have four, and ranks' results do not depend on their threads. Chosen, with the heap mapped between rounds. |

A bank's followers stand in only for a worker that is dead or long in trouble, since they carry ingest. So a machine that goes silent is still replayed by a worker.

Ranks on one thread were replayed on four with the same hashes, at a bank and at the hub. The gain could not be shown on one machine, where nodes do not rehearse: such a spare used 20 CPU-seconds
for what took a warm rank 3.0, and 11 s in all. So a spare must have rehearsed, which on its own host it has.

Making the slowest workers the spares had also backfired. A spare had no record, so it counted as the fastest and replaced a warm worker in the second round, which took 105 s in place of 73 on separate machines.
Now the first round's figures are ignored, and only 1.5 times the median gives way to a cold node.

## From 131 ranks to 320

I read the leader's side for anything that grows faster than the team. A plan is 4 MB of JSON for all nodes together, once for each change of seats, and answers are 100,000 numbers a second. A rank has about five
calls open, so a cold start or a new leader costs about 1,300 handshakes, within the hub's patience. The one cost found was measured instead: keep-alives every 3 s on 600 connections took 11% of an idle worker's core. Inside a site
they now begin after 20 s.

I also feared that a window of 8 MB over the twelve lanes of four porters would leave the link idle. Through the link process at 200 Mbit/s and 250 ms, 240 MB took 9.9 s against 9.6, with parts of 0.1 to 3 MB.
The leader took 10 to 21% of them.

## Porters at any size

No whole-round test had porters, which began at 20 million accounts. Using them always would cost six handshakes a bank with three voters, and eighteen with seven, out of a fixed allowance of 128 KiB. Patience would also add 5 s to every
small round that loses a leader. So the size is a setting, and a porter tells each bank from what backlog it takes parcels: 3 MB at 19 million accounts and more, and less in proportion.

## Not done

A team that lacked a rank was not taken over, although a spare could replay that one. [Now it is](one-fault.md#the-hub).
