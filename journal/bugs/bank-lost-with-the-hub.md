# A bank that was lost with the hub could not be removed (M6)

**Found by** a tester of members and takeovers.

**How it showed.** Only the lost bank had logged the last number, and the takeover never ended.

**Cause.** A clerk had to know of as many rounds as the leaver, and only a publishing hub could tell it of one.

**Fix.** Each letter of members carries the highest number, which the bank logs first. Merely waiving the rule in a takeover failed in the simulation: a newcomer became the last member, and the numbers began again at 1.

**Cost.** At most one more entry at a bank.

**Test.** `LostSitesTest`.
