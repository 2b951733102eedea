# Applicants that were admitted out of order waited in silence (M8, M14, M15)

**Found by** a tester of members and takeovers.

**How it showed.** The second of two applicants never joined. With the first one's line removed it joined under another number than its own, and stopped all rounds. Two admins who admitted two banks in different orders got 200, and neither joined.

**Cause.** A newcomer's number is its place in its own list. Only the next number is carried, only on equal words, and nothing compared or reported either.

**Fix.** A bank refuses a consent that leaves a gap, and `admit` names the bank before it. `admit` also refuses a list that differs from the newcomer's settings, where it has those.
The hub tells all banks whose word each change lacks, and unequal words are a trouble. Allowing one applicant at a time would have refused two in the same order, which works.
Over HTTP a wrong `number` is still taken, since the newcomer need not be running.

**Cost.** An applicant whose forerunner is turned down must be made anew.

**Test.** `WordsTest`, `ApplicantsTest`.
