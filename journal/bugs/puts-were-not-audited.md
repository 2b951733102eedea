# Two changing calls were never audited (P10, H7, V21)

**Found by** three testers, each on their own.

**How it showed.** `PUT /v1/names` and `PUT /v1/sources/…` left no line.

**Cause.** `Api.put` took no action.

**Fix.** A route that is no `GET` cannot be made without an action, but for transfers.
Release 0.5 reads a trail's last line as it starts, and throws on an action that it does not know. So below level 3 the files have the new actions under `newer_action`, which it passes over.

**Cost.** Until level 3, a reader of the files themselves finds no `action` in those lines.

**Test.** `AuditTest`, `AuditTrailTest`.
