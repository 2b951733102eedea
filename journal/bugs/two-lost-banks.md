# Two lost banks could not be removed (J23)

**Found by** the author of changing members, who listed it as a limit.

**How it showed.** Each removal needed the other's word.

**Cause.** A set could not leave, since one bank could then have removed all others.

**Fix.** All banks that are out of reach leave together if all the rest ask for each, and the hub's operator has given them up by name. A majority without the operator was rejected on paper: of five banks, one can side with two pairs in turn.

A bank that was removed while cut off never learnt of it, since no site accepts its certificate. None need: the hub recognises the certificate that it refuses, and calls back to leave the list of members.
The bank believes that only if the list has every departure that its own log has. Otherwise a [hub that removed banks have taken](removed-banks-take-a-rebuilt-hub.md) could dismiss the true members for good.

**Cost.** A handshake every 15 s between rounds, while a removed bank goes on calling, as one of release 0.5 does.

**Test.** `LostSitesTest`, `FormerMembersTest` and `ChangingMembersTest`.
