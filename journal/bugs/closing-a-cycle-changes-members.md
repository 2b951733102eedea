# Closing a cycle changed a watched flow's members

**Found by** a tester of answers. A dismissed chain came back with one joined and one left when its last account paid the first.

**Cause.** Each member was remembered under one name. A distant account went by a pair's hash, and by its tag as soon as the bank had one. The reverse happened when a cycle opened.

**Fix.** A `Roster` keeps all of each account's names, and one in common makes it the same member. Preferring the earlier name would have mended only the closing.

**Cost.** Sixteen bytes for each further name, after the entries of the bank's own file. A file without them still opens. Nothing more crosses a link.

**Tests.** `WatchesTest.aChainThatClosesIntoACycleOrOpensKeepsItsMembers`, and `WatchedFlowsTest` for older files.
