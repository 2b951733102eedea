# Undated ids doubled if they were booked after they came (B16)

**Found by** a tester of the ledger. Saturday's batch and Monday's export gave 200 for 100, once the ids were forgotten.

**Cause.** Forgetting closed only the days up to their arrival.

**Fix.** It closes a week more. So that this refuses no recent day, the limit keeps undated ids for ten days.

**Cost and limit.** An undated feed may hold ten days of names beyond the limit. A payment that is booked over a week after it came can still double: closing all later days would refuse every later file.

No fix keeps the limit. With bounded room, two histories that differ in one old id leave the same state, and that id's next row must be left out after one and saved after the other.
So a bank can only refuse every unknown id of a known pair for ever, or keep undated names without bound. A filter of forgotten ids is no way out: one of fixed size fills up, and then refuses them all.

**Test.** `GuardsTest.anUndatedIdIsKnownOrRefusedOnTheDaysOnWhichItMayBeBooked`.
