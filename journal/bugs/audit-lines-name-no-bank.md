# Audit lines named no bank or voter (P11)

**Found by** a tester of upkeep.

**How it showed.** The lines for expelling two different banks were alike.

**Cause.** An entry had no field for either.

**Fix.** The [subject](audit-lines-name-no-lead.md) has them. A voter is noted only if it has the form of one of the site's node names, since the hub must keep no account id that is sent to it by mistake.

**Test.** `AuditTest`.
