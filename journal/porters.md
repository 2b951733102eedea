# Porters

## The problem

At full size the hub's leader takes in 7.5 GB from nine links and hands it to its ranks. On the test machines a megabyte sent or received costs about 20 ms
of CPU in the network alone. That is 300 core-seconds on a node with four cores: 75 s, against the 38 s that the links need. A bank's leader passes a ninth of that, and keeps up.
These figures are arithmetic.

## Options

| Design | Why not |
|---|---|
| Every rank has its own connections to other sites | Opens every worker's port, and hundreds of handshakes count against the bound. |
| 18 dedicated nodes at the hub, and two at each bank | A new kind of node, with keys, addresses at every bank and a meter to collect. Voters have all three already. |
| Each bank's whole session moves to one follower | What was taken, and from which attempt, would be spread over nodes. The leader's own lanes would be idle, and it is they that carry heartbeats through a [full link](full-links.md). |
| Banks offer hashes, and porters pull | A round trip more before the first byte. If a firewall stops the hub from calling a bank, the round hangs. |
| **Followers call the banks, which push to whichever lane is free** | |

Only the last was built. A porter is a store of bodies by hash, and knows nothing of topics or attempts. The label still goes to the leader, after the porter's
acknowledgment, so a rank that is sent to a porter never waits there. The last 3 MB go by the leader, which hides that round trip.

Every failure has the same remedy: the rank asks the leader for the body itself, and the leader asks the bank. So only what is still needed is sent again. A porter that cannot connect is
simply never used. No shares are assigned: each porter has three lanes, TCP divides the link, and a busy node takes less. The leader had three too at first, and now keeps one.

Both ends meter these connections like any other, and voters already pass on their counts.

## Measured

These are from the first version, in which the leader had three lanes. In `PorterTest`, with 40 MB and three voters, each takes a share, and the bytes received are within 1% of these:

| Event | Sent again |
|---|---|
| A porter dies | What it held |
| The hub's leader dies | Its own share only; before, the whole upload |
| The bank's leader dies | Nothing |

With real processes, I lowered the two thresholds so that 900,000 accounts would use porters, on links of 4 Mbps. The three voters received 5.4, 3.4 (the leader) and 6.9 MB.
Two undisturbed rounds took 20.0 and 20.1 s and sent 17.5 and 16.7 MB. One in which a hub's voter was killed, with bodies that it had carried still unread, took 22.3 s and 18.0 MB.
The machine was overloaded, and the link was the limit, so this shows that it works and not what it gains.

## At full size the hub kept losing its leader

The first full-size round had no porters, and the hub changed its leader 11 times in 40 s once the uploads began. The second had them, and it changed 10 times. Banks sent 1.2 GB
in place of 815 MB, since all that a deposed leader has taken is sent again.

I suspected bulk in front of the heartbeats, and syncs behind gigabytes of dirty pages. A flight recording of one voter showed something else. Its longest collection was 63 ms. But whenever it
began to lead, its threads rose towards 2,300, all four cores were busy, and TLS handshakes waited up to 3.4 s for the lock of `SecureRandom`. Each of 131 ranks opened a connection for every receive
that it had waiting. Followers stand after 0.64 to 0.85 s, so each election caused the next. The recording is not of the first leader, so why that one fell is not known.

| Change | Effect |
|---|---|
| A rank's waiting receives share one call | About a quarter of the connections |
| In a large round the hub's voters wait 5.1 s before an election or a step down | Outlasts the longest stall seen. A leader that is really dead costs about 6 s, not 1.5. |
| The leader keeps one lane | With three voters it takes a seventh of the bulk, by arithmetic, and so loses less if it falls |
| Porters go on through an election, and ranks wait 5 s for a busy one | A false alarm sends nothing twice |

A longer election timeout at the hub, always, would have been one line. It would slow every small round's recovery, and banks cannot have it, since their ingest must be back in 3 s. Ratis fixes its timeouts
at the start, so patience is built around it: followers withhold their votes, and the leader tells Ratis that its followers answer. Leases still go by the real answers.

`PatienceTest` cuts a leader off for three timeouts; without patience it is deposed. A leader whose whole process is paused for 3.5 s still steps down when it wakes. That costs one restart of the hub.

## Limits

The load is spread over the hub's followers, of which there are at most six. Labels still come down through the leader: about 0.6 GB. Rounds under 20 million
accounts use no porters, since the leader carries those in about a second and the handshakes would be wasted.
