# Two lost banks could not be removed (J23)

**Found by** the author of changing members, who listed it as a limit.

**How it showed.** Each removal needed the other's word.

**Cause.** A set could not leave, since one bank could then have removed all others.

**Fix.** All banks that are out of reach leave together if all the rest ask for each, and the hub's operator has given them up by name. A majority without the operator was rejected on paper: of five banks, one can side with two pairs in turn.
A bank that was removed while cut off still never learns of it. To tell it, a site would have to accept its certificate.

**Cost.** None.

**Test.** `LostSitesTest`, with a `@KnownBug` for the second half.
