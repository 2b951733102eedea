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
acknowledgment, so a rank that is sent to a porter never waits there. The last 6 MB go by the leader, which hides that round trip.

Every failure has the same remedy: the rank asks the leader for the body itself, and the leader asks the bank. So only what is still needed is sent again. A porter that cannot connect is
simply never used. No shares are assigned: each voter has three lanes, TCP divides the link, and a busy node takes less.

Both ends meter these connections like any other, and voters already pass on their counts.

## Measured

In `PorterTest`, with 40 MB and three voters, each takes a share, and the bytes received are within 1% of these:

| Event | Sent again |
|---|---|
| A porter dies | What it held |
| The hub's leader dies | Its own share only; before, the whole upload |
| The bank's leader dies | Nothing |

With real processes, I lowered the two thresholds so that 900,000 accounts would use porters, on links of 4 Mbps. The three voters received 5.4, 3.4 (the leader) and 6.9 MB.
Two undisturbed rounds took 20.0 and 20.1 s and sent 17.5 and 16.7 MB. One in which a hub's voter was killed, with bodies that it had carried still unread, took 22.3 s and 18.0 MB.
The machine was overloaded, and the link was the limit, so this shows that it works and not what it gains.

## Limits

The load falls to one part in as many as the hub has voters, which is at most seven. Labels still come down through the leader: about 0.6 GB. Rounds under 20 million
accounts use no porters, since the leader carries those in about a second and the handshakes would be wasted.
