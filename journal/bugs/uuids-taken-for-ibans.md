# UUIDs were taken for mistyped IBANs (IB2)

**Found by** a tester of the readers' fixes. A bank's own file with UUIDs as accounts, and no `from_bank`, was refused. Release 0.5 loaded it.

**Cause.** The new guard against mistyped IBANs asked only for a country and a digit, as in `de3…`.

**Fix.** A hexadecimal id with further letters, or with 32 digits, is no IBAN. That costs the guard those IBANs of six countries that are mistyped with a letter from A to F.

**Test.** `LookalikesTest.aUuidIsNoMistypedIban`.
