# A bad sector, a lost file or a frozen disk stopped a voter or its site

**Found by** a tester of the core. Earlier tests had flipped bits and hung writes. Real disks also fail reads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A leader whose folder hung on every call, as a network disk does, never gave way. Its site saved nothing | The thread that counts the hang asked for the free space, and hung too | The probe's thread asks, and the others use its last answer | `ResignationTest` |
| A replaced voter never caught up, if one file of the leader's checkpoint was unreadable or gone | A source checked its file only after a whole copy had failed its hash | It also checks when it cannot read a piece | `UnreadableFilesTest` |
| One bad sector in any of five files ended a voter at its start, with no file named | The readers expected bad bytes, but no error | `Disk.salvage` gives garbage for an unreadable page, so the checksums treat it as any damage | `UnreadableFilesTest`, `DiskTest` |
| A voter without `log/lineage` stayed out, as "another site's" | It passed for a folder from before 0.4 | Those have no commit mark either. With one, the record counts as damaged | `UnreadableFilesTest` |

I first meant to turn a read error into a `FormatException`. That would have lost the sound entries before the bad sector, which an overrule promises to keep.
Reading through errors also showed that the repair of a segment wrote its copy before it checked it. It now checks first.

**The first version lost data.** I held that garbage is always caught. A tester of these fixes made both the open segment and the commit mark unreadable at a start. Together
they passed for a torn write, so the voter deleted 3,500 acknowledged rows that were still on its disk. A read error in a segment now always counts as damage, and no tail is mended across one.

**Cost.** A full disk shows as a trouble up to 1.5 s later. Appends still ask the disk itself.
