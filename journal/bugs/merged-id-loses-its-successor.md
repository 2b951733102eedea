# A merged ring's id lost a successor that dropped out (V7)

**Found by** a tester of leads. **Cause.** Heirs were sought only among listed rings.

**Fix.** `Listing.heirs` goes through all that are remembered, and takes the one that was listed last. **Cost.** None. **Test.** `AnalystsTest`.
