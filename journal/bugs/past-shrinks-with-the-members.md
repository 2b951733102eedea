# A change of members falsified a ring's past (V5, V14, C3)

**Found by** a tester of leads, and one of the console. After a departure a remembered ring had lost that bank's accounts, and came back with none `left`. The filter for a bank's changed rings gave 500, or another bank's.
A new bank was told that a clustering which it never had was no longer kept.

**Cause.** An outcome counted accounts only by the places of its own banks, and readers used today's place in yesterday's counts.

**Fix.** From level 3 an outcome names the departed banks, and notes which banks each candidate has entered or left (`BankChanges`). For older ones the filter goes by name.
My first version crashed the hub at the first change of members after a departure, since candidates have no counts for departed banks. The test below found that.

**Cost.** Version 6 of the outcome. What release 0.5 has already dropped stays lost. **Test.** `AnalystsTest`.
