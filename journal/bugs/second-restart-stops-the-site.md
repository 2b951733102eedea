# With one of three voters down, restarting a second stopped the site

K19. A starting voter of three had to hear both others, since [no disk can be trusted](../recovery.md).

## Why an identity for each disk cannot mend it

Take voters A, B and C. A runs throughout, C is silent, and B has just started. Two histories lead there.

1. C died. B was killed, and started on its own disk.
2. At the same moment as B's death in the first, a snapshot was taken of its disk, and A was cut off. B and C elected C, and acknowledged a batch. C died, and B was
   started on the snapshot.

A has heard the same in both, and B's disk has the same bytes, any identity included. So A and B act alike in both. If they go on in the first, they go on in the second, and give the
batch's place to another entry, although C's disk is intact. An identity, such as Kafka's, tells a new disk from the old one. It cannot tell a disk from its own past.

I had concluded that no rule could end the wait. But the argument needs A to have heard the same in both histories, and B has time to tell it something: C died *first*.

## Options

| Option | Verdict |
|---|---|
| An identity on each disk | Unsafe, as above |
| A counter in `/run` | Gone after a power cut, and silently wrong where a container's snapshot includes it |
| A farewell at a clean stop | Safe, but no help after `kill -9` |
| Log a change of members, from three to two and back | Safe if each change is committed under both sets. But C's return then needs B's disk, which may be full or hung, and checkpoints and overrules must all know the set |
| **A bond, in memory** | Chosen |

These were settled by argument; the last was then tested.

## Bonds

When B finds C gone, it promises A to have no dealings with C, and leaves a *surety* with A: its term and the end of its log, which bound all that it had promised before. From then
on A takes part in everything that B does. So after B's restart A's word is enough, whatever B's disk holds, even nothing. B starts bound, and is free only once A has answered that it
keeps the surety no longer. A does the same with B. History 2 cannot happen under a bond, and without one B waits as before.

Safety does not depend on C really being dead. That only decides when a bond is worth its cost: if A dies while B is bound, B and C must wait for A, on any disk. So B binds itself at once
only if C's machine refuses the connection or C is still loading, for C must then hear A anyway. Silence may be a pause or a cut, so it takes 31 s.

Three races needed care, and each has a planted bug in [the simulation](../own-core.md#planted-bugs).

- A surety can be held up on its way, and arrive after its bond has ended. So it counts only with a token that changes at each survey and release.
- A surety that a restart used up would be lost with a lost reply. So none is used up, and the restarted voter takes the bond over.
- B must not be free before A knows.

C is not admitted until both are free. Otherwise A's death just after C's return would stop a site that has two good voters.

**Left.** Two voters that die before either has noticed the other, which takes up to half a second or those 31 s, are the case of the argument above.
`RecoveryTest.aRestartAtTheMomentOfAnothersDeathStopsNothing` shows it. Five voters make no bonds.
I looked again at a farewell, for two planned stops at once. Left with both others it is unsafe, since the voter can be admitted by one, promise more, lose its disk and be admitted by the other.
Left with one, it helps only if that one stays. It was not built: a running site can now go to five.

**Cost.** Each voter of three calls each other one five times a second. And the wait described above, after a silence of 31 s and the death of a second voter.

**Tests.** `ElectionTest`, `RecoveryTest`, and `A_BOND_IS_KEPT` in every simulated run.
