/**
 * Flat storage for a ledger. Nothing here knows about banks, batches or rounds.
 *
 * <p>{@link org.crosscut.ledger.store.PairStore} keeps an exact {@link
 * org.crosscut.ledger.store.Decimal} sum for each key. New rows go to a {@code Memtable}, which
 * becomes an immutable {@code Segment} of sorted {@link org.crosscut.ledger.store.Run}s; {@code
 * MergePolicy} says which segments to fold together, and {@link org.crosscut.ledger.store.Sums}
 * reads any number of runs as one. A {@link org.crosscut.ledger.store.RunIndex} finds a few keys in
 * one. {@link org.crosscut.ledger.store.Dictionary} numbers byte strings in {@code Page}s, finds
 * them by its {@code Index} and shows them to a {@code Visitor}. A {@code HeapWatch} hears how it
 * grows. {@link org.crosscut.ledger.store.BlockFile} is the checksummed container of large files.
 *
 * <p>{@link org.crosscut.ledger.store.DigestTable} finds a {@link
 * org.crosscut.ledger.store.DigestRecord} among billions, in {@code DigestFile}s. Each of the two
 * stores has a {@code Tidier} to merge its files. A {@link org.crosscut.ledger.store.LongLog} is
 * only appended to, and read whole. A {@link org.crosscut.ledger.store.RowTable} is read a block of
 * digests at a time.
 *
 * <p>A reader that keeps runs knows each by its {@link org.crosscut.ledger.store.SegmentRun}.
 *
 * <p>Every file is written once into a {@link org.crosscut.ledger.store.Scratch} folder and never
 * changed, so a checkpoint is a set of hard links.
 */
package org.crosscut.ledger.store;
