# Notes are a list that is only added to

## The problem

A subject had room for one note, and the decision *was* the note: Restore deleted it, and a second Dismiss replaced it. [An earlier fix](bugs/second-note-erases-the-first.md) made callers prove that they had seen what they erased.
A tester with two tabs still lost a note. The page redrew by itself, took the new tag, and put Restore where Dismiss had been, with the focus. The proof was then true of the page, and false of its reader.
A lead's tag also left out its pins, and two analysts who agreed could keep only one of their reasons.

## Options

Only the last was built. The others fell on reading, so there are no figures.

| Option | Verdict |
|---|---|
| Ask before Restore | Mends that click. Two reasons still have one place. |
| A log of notes beside the dismissals and pins | The least change, but each standing note is held twice: up to 40 MB more, in a voter that may have 96 MiB. |
| Derive all state from the list | Entries of level 3 erase, and must replay as in 0.6, down to which dismissal lapses first. |
| One store, in which a note stands or not (kept) | Before the first entry of level 4, a note that stops standing is dropped, as in 0.6, and the checkpoint has 0.6's bytes. After it, none is, not even by a late entry of level 3. |

One entry (`Desk`, version 3) adds a `Step`, and carries any change of the pins, so both happen or neither. It names the list's last note, and is void if that has changed. `Decisions` judges all six deeds by one rule.
A lead is only an id, a revision and the ids that merged into it (`Lead`), so a further kind needs one line in `DeskRoutes`. A further deed needs a constant, and a level.

A case of 0.6 has its note inside its evidence. Copying them all when the level rises would parse 16 MiB inside one entry. Instead a read merges them in, and the lead's next entry carries them.

**The list is bounded.** Refusing at the limit would leave no way on, since nothing deletes a note. So old notes lapse, those on open subjects last.

**The tag now covers pins.** A program that reads a lead, pins it, and dismisses it with the first tag gets 412, where 0.6 gave 200. Excusing the caller's own pins was rejected, since analysts share tokens.
At first the same befell a pin after a dismissal, and either's undoing. Those hide nothing, so they now pass their own token's notes on another matter. The console, whose readers may share one, asks for the strict rule.
A tag still hashes as in 0.6, so voters of both releases agree on one for a lead without pins.

## The console

Keeping each button in its place is not enough: a new note pushes the page down, and puts another row's button under the pointer. So a colleague's decision redraws nothing. It fills one line of fixed height, the page keeps its old tag, and the dialog shows the news before it saves.
The watchlist's buttons had shared one key for the focus, so after a removal it fell on another account's Remove.

**Tests.** `DeskTest`; `AnalystsTest`, whose random tabs go on while the level rises; `ColleaguesTest`, with two browsers; `ProgramsTest`.

## Details that the manual leaves out

- **One's own notes.** Under an outdated `If-Match`, `pin`, `unpin` and `restore` pass their own token's notes on another matter, unless they send `Prefer: handling=strict`, as the console does. A `pin` over somebody's pin with another note gets 409 under an outdated tag too. `If-Match: *` always holds.
- **Limits.** Beside standing dismissals and watches, a bank keeps 20,000 notes and 16 MiB. Those on a dismissed, pinned or watched subject lapse last. At level 3, a decision still replaces the note that it overrules.
