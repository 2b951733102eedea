# The hub's `--audit` made banks keep their pseudonyms (O9)

**Found by** a tester of the operator's tools. With `--audit` at the hub alone, a bank kept and served its pseudonym map.

**Cause.** The round's description carries the hub's setting, and banks obeyed it.

**Fix.** A site's leader narrows the description by its own setting before any rank sees it. Having each rank look at its own
configuration lost: two ranks that differed would wait for each other.

**Cost.** None. **Test.** `DisagreeingSitesTest`.
