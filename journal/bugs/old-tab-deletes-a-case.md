# A page that stood open deleted a colleague's case (V2)

**Found by** a tester of leads. Unpin and Restore went by the name alone, so they deleted what had been saved since the page was drawn.

**Fix.** The preconditions of [the second note](second-note-erases-the-first.md). From level 3 an unpin names the digest of the case that was judged. The console shows the note that stands,
and moves the focus to Cancel.

**Cost.** A program that removes a note with no `If-Match` gets 428. Letting a token remove its own notes unasked would have spared most programs, but a new cluster has one token for all analysts.

**Test.** `PinsTest`, `FlowCaseTest`, `AnalystsTest`.
