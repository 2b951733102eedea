# Audit lines did not say which lead was meant (V20)

**Found by** a tester of leads.

**How it showed.** The lines for ring 1 and flow 1 were alike.

**Cause.** They had only a rank.

**Fix.** Lines have a `subject`: the lead's lasting id, or the case's name. `Subjects` finds it from the request before the handler runs.

**Test.** `AuditTest`.
