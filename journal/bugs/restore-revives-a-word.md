# A restore revived a withdrawn word (P1, P2, M7)

**Found by** testers of restores and of members.

**How it showed.** A bank asked for a removal or an admission, was backed up, and withdrew its word. After a restore the change was made, before `accept-loss`.

**Cause.** Motions are in the log, and a leader sent them before it had compared that log with its witness.

**Fix.** A leader sends no motion while its log is in doubt, and withdraws each before it logs a loss. Those entries exist in 0.5, so no level is needed. Until then a new word gets 503.
One that is given after the loss is logged counts at once: waiting for `accept-loss` would tie a removal to reloading the data.
A loss was logged only under a publishing hub, so a takeover that needed the restored bank's word would now have waited for ever. It is logged under either.

**Cost.** A restored bank's admin gives pending words again, also those that still stood.

**Test.** `WordsTest`, and restores in `MembersTest`'s simulation.
