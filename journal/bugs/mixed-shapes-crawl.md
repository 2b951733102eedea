# Records of mixed shapes got a batch each (KC1)

**Found by** a tester of topics. With an optional field in half of the records, the feed saved about 190 a second.

**Cause.** The fix for [yen saved as euros](yen-saved-as-euros.md) ended a batch at each change of header.

**Fix.** Fields are matched by their role, whatever their order or spelling. Rows share a batch if an empty cell changes none of them: they may differ in a date, a version or a flag.
A declared value can mean something else once a flag stands beside it, so each row is checked for that. The 30,000 mixed records took 21 s, and as many alike took 24 s, on a busy machine.

**Cost.** Records with and without an id, a status or an operation still part batches, as in 0.5.

**Test.** `RecordReaderTest`, and the mixed topic in `RecordsTest`.
