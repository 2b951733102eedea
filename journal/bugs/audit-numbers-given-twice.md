# Damage at the audit log's end gave numbers twice

**Found by** a reader of the fix for bad sectors.

**How it showed.** The last lines of a trail rot, and the voter restarts. New lines then got the numbers of the damaged ones, so a collector that asks for lines `after` the last that it had never saw them.

**Cause.** A start went on from the last line that it could read.

**Fix.** It also skips as many numbers as the damaged text could have held. No cost, except that a torn line may leave a gap of a few numbers.

**Test.** `AuditTrailTest.damageAtTheEndGivesNoNumberTwice`, which failed before.
