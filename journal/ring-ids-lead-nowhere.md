# A merged ring's id leads nowhere, and rings change with no transfer (U2, U10)

**Found by** a tester of analysts' work.

**Merges and splits (U2).** `Succession` forgot every match but the best. A ring now carries the ids that merged into it and
answers to them, and a new part names its origin. Test: `RingAnswersTest.aMergedIdLeadsToItsHeirAndAPartNamesItsOrigin`.

**No transfer (U10) is open.** Each round samples under new pseudonyms, and weak candidates' members follow the sample: 205 of 338
were new or changed. No fix was built. Proposing last night's groups again would have banks link their members' pseudonyms for the
hub. Repeating the list when no snapshot has changed would need no such link, but one new transfer would bring all the noise back.
Test: `RingAnswersTest.withNoNewTransfersNoCandidateIsNewOrChanged`, marked as a known bug.
