# A named load counted twice after a join (M10)

**Found by** a tester of joins and departures. Its payments were edges, and also money lost to non-members.

**Cause.** A row that is added again never left the total with non-members.

**Fix.** It moves if the same load had saved it there. A copy keeps its bin and amount for that.

**Test.** `RolesModelTest`.
