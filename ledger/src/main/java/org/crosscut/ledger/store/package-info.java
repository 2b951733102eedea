/**
 * Flat storage for a ledger. Nothing here knows about banks, batches or rounds.
 *
 * <p>{@link org.crosscut.ledger.store.PairStore} keeps an exact {@link
 * org.crosscut.ledger.store.Decimal} sum, with its {@link org.crosscut.ledger.store.Tally}, for
 * each key and bin. New rows go to a {@code Memtable}, which becomes an immutable {@code Segment}
 * of sorted {@link org.crosscut.ledger.store.Run}s, and {@code MergePolicy} says which segments to
 * merge. {@link org.crosscut.ledger.store.Sums} reads any number of runs as one, in the bins that a
 * {@link org.crosscut.ledger.store.BinMap} keeps. A reader elsewhere fetches {@link
 * org.crosscut.ledger.store.RunPieces} of {@code PinnedRuns}, from the store or from its {@code
 * SegmentFiles}.
 *
 * <p>{@link org.crosscut.ledger.store.Dictionary} numbers byte strings in {@code Page}s: an {@code
 * OpenPage} in the heap, and then a {@code PageFile}. A {@code Lookup} finds them through the
 * {@code HashIndex}, whose {@code HashRun}s are a {@code HashTable} in the heap and a few {@code
 * HashFile}s. During a bulk load, a {@code MemoKeeper} puts a {@code Memo} before them. A {@link
 * org.crosscut.ledger.store.PageImage} shows a page to a {@code Visitor}.
 *
 * <p>{@link org.crosscut.ledger.store.NameTable} finds a name among billions, in {@code NameFile}s.
 * The newest share a {@code NameFilter}.
 *
 * <p>A {@link org.crosscut.ledger.store.SumSearch} finds a few keys of a store at any time. {@link
 * org.crosscut.ledger.store.RecordStore} keeps {@link org.crosscut.ledger.store.Records} that are
 * never summed, in a {@code RecordTable} and then in {@code RecordFile}s.
 *
 * <p>{@link org.crosscut.ledger.store.BlockFile} is the checksummed container of large files, and
 * {@code MappedFile} writes and maps one. A {@code Tidier} does a store's work in the background,
 * and unmaps no file under its {@code Readers}.
 *
 * <p>Every file is written once into a {@link org.crosscut.ledger.store.Scratch} folder and never
 * changed, so a checkpoint is a set of hard links.
 */
package org.crosscut.ledger.store;
