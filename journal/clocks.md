# What a wrong clock may do

## The problem

With a window of 30 days, all clocks were moved a year ahead for one round and then back. That cut deleted every published
transfer, and a reload was answered "already saved" by keys that had outlived their rows. The round's record was dated in the future, so
it counted as that night's round for a year, and the schedule stopped. Keys had a milder form of the fault: each jump cost one of nine
generations, and nothing aged after it.

## Options

These were settled by argument and by `WrongClockTest`, not by timing.

| Option | Verdict |
|---|---|
| Compare with the other voters or the hub | They share a time server, and the fault moved them all. |
| Cap what one reading may advance, say at two days | Each jump still erases two days early, and after a long outage the window is wrong. |
| Keep expired days for a grace period | The grace is measured on the same clock, so a second round under it erases them. |
| Age everything by the monotonic clock | Safe, but the graph then holds 32 days after a weekend's outage, for a month. |
| The date hides, and only monotonic time erases | Chosen. The graph follows the calendar, and a wrong date spoils one round. |

The price is that downtime delays erasure, and that `window_start` can move back.

## Monotonic time in a replicated log

My first design had each node stamp entries with "the ledger's age": the last age that it had applied, plus its own uptime since. That
never runs ahead, which seemed enough. It is not. A voter that restarts after six idle days stamps a key six days too young, and the next
entry from another voter then ages that key by six days at once. Expiry needs a lower bound on now and an upper bound on birth, and one
number cannot be both.

So an entry instead says "I had applied position P at least D ago". `Ages` accepts such a proof only if P is at or after the end of the
last one, so accepted stretches never overlap. Each proof loses its own commit time, so nodes make one a minute and not one an entry. In
ten simulated days with restarts and overlapping entries, no age is overstated and over 97% of the time is counted.

## The rest

- A transfer's date is at least that of the last cut, so a clock that is behind cannot make new rows look old. Before a bank's first
  cut there is nothing to compare with: such rows leave the graph after one clustering, though they stay on disk.
- Entries of version 1 replay exactly as they first ran, erasure included. One voter may have such a cut in its checkpoint while
  another replays it, and a kinder replay would part them.
- The schedule ignores a round that is dated over ten minutes ahead, and all before it. A jump costs one extra round.
- An order to overrule was valid if `now - modified` was under ten minutes. That is also true of a clock set back, and of a missing
  file in 1970. Both are closed.

Since then a date has stopped hiding anything unless it is checked: see [wrong-clocks-and-windows.md](bugs/wrong-clocks-and-windows.md).

## Details that the manual leaves out

- **A wrong date.** The window follows the bank's date if that is within 15 minutes of the hub's and has not jumped. Otherwise it moves only by the time that the voters have run.
  If both have the same wrong date, rounds may leave out too much until it is set right.
- The manifest shows the window as `window_first_day` and `window_start`.
