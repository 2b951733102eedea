# The tail of the ledger

**Problem.** A [standing graph](standing-graph.md) is prepared from the ledger at one moment, and a round must add exactly what lies between that moment and its cut. The ledger cannot say that: its merges mix old sums with new ones.
Reversals and corrections take away, days leave the window, a sweep gives accounts' numbers other meanings, and a restore rewinds the log.

**The choice.** A voter *pins* its own ledger, with no entry in the log. From then on, each change of an owned sum is also appended to a *tail* of small unsynced files. A cut notes where the tail stands.
The reader asks the cut for the tail since its pin, and gets all of it or nothing. It never sees a bin.

| Option | Verdict |
|---|---|
| Read the log's entries since the pin | They are batches, whose effect depends on the table of names. And the log is trimmed at each checkpoint. |
| Keep the ledger's segments from after the pin apart | No second copy, but it changes how merges go, and a bulk load would leave a wall among them. |
| A tail by log position, which outlives a restart | The [first design](divided-bank.md). After a restore, one position has two histories, and the tail would have to tell them apart. Not built. |
| **A tail that belongs to one process's ledger, named at random** | A restart, restore or sweep ends it, and the voter prepares again. Nothing can be mistaken for another history. |

**Expiry subtracts nothing.** A pin sorts the bins by what the window is expected to do: stay for two hours, leave sooner, or be out already. The second kind is set aside in the tail's format, and the cut takes the postings whose bins it sees.
The guess needs no care, since the cut checks it: one that lacks a settled bin, or sees one that was out, offers no tail. The first design had no third kind, so a loaded history older than the window would all have been set aside.

**Its cost is bounded.** Nothing is written before a voter's first pin. The log's thread only appends about 13 bytes to a buffer. The tail is dropped if the disk falls 15 MB behind, lacks room, or fails, and once it is longer than a quarter of the ledger, where it would save no time.

**Tests.** In `BooksModelTest`, a pin plus its tail must equal every cut that offers one, through corrections, windows, folds and restarts. `TailTest` has the cases in which none may be offered.
