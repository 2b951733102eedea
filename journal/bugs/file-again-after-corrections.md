# A file could not come again after corrections (OA9)

**Found by** a tester of operators' tools. It was needed for a restored bank, and the advised `--correct` undid another bank's deletes.

**Cause.** Its rows conflicted with their own later corrections.

**Fix.** A name records that it was corrected. A file that the bank has saved from skips such rows, since it had no conflict when it began.

**Test.** `GuardsTest.aFileThatComesAgainLeavesLaterCorrectionsAlone`.
