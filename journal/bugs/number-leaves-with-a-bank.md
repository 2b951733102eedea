# A round's number left with the only bank that knew it (J13)

**Found by** the author of changing members, who listed it as a limit.

**How it showed.** An only hub that was rebuilt gave the number to a second round.

**Cause.** Nothing that remained had it.

**Fix.** An only hub too opens a round only once all banks have logged the number before. A hub that has not heard all members on its present log takes over from itself before it removes an unheard one, which skips a number.

**Cost.** A number is also skipped if a founder that never ran is removed. While a bank cannot log, the first round is refused and later requests get 503.

**Test.** `LostSitesTest`.
