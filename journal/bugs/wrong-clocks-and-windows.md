# A wrong clock or a mirror changed what a window held

K3, K4, S4 and S7, found by testers of the Saved promise.

| Showed as | Cause |
|---|---|
| K3: 3,000 of the day's 6,000 transfers were missing, under a clock that was behind at a batch or ahead in a round | Any date could hide an epoch |
| A clock that was behind in a cut made later rows look old (read in the code) | That cut's date was the only floor for theirs |
| S4: one mirror kept a day's own transfers a day longer | Any batch gave its epoch its age |
| S7: with the window off, the manifest did not say that transfers had been erased | `window_start` went by the setting |

## Fix

Proven time misses only the time in which no voter ran, so a date may now add only that (`Dates`). A cut's date counts if the hub's
agrees, less any jump that the node saw against its monotonic clock. A batch's date counts if it fits the first such cut that publishes it;
otherwise the batch is as young as it can be. An epoch's age is that of its last own transfer (`Epoch`).

Refusing a round on clocks that disagree was the first plan. It was dropped, because such a round can simply go by proven time, which never
leaves out too much. Going by proven time alone was dropped too: a site that was down for a month would keep that month for another.

`WrongClockTest` has each case, and a model that sets both clocks at random. Two tests and the fault checker had excused or even asserted
the loss under a clock that was ahead, and now forbid it.

## What is left

- Downtime between a transfer and its first clustering does not count towards its age, and neither does a machine's sleep.
- A bank that starts with a wrong date which the hub shares cannot tell that from downtime. It still erases nothing.
- K4 has no fix. A cut that release 0.2 logged erased by its date when it was first applied, and a voter with a later checkpoint no
  longer has those transfers. A voter that replays the cut must end in the same state. The replay erases nothing that 0.2 had not.
  Checked again for a site's only voter, which has nobody to agree with: later entries of the same log were accepted with those transfers gone. If the
  operator loaded them again, a replay that kept them would count them twice, and it cannot tell that load from new rows. The rows are now [kept aside](rows-that-0-2-erased.md).

The manifest of a checkpoint has 20 more bytes an epoch, and a cut's entry a new version.
