/**
 * A bank's transfers, from a client's CSV to a round's edges, and its published labels.
 *
 * <p><b>In request threads.</b> {@link org.crosscut.ledger.Intake} has {@code BatchParser} turn
 * {@code CsvScanner}'s rows into a {@code Batch}, by the rules in {@link org.crosscut.ledger.rows}
 * and the sender's {@link org.crosscut.ledger.Terms}, and {@code GroupCommit} pack waiting batches
 * into one {@code Entry} for the replicated log.
 *
 * <p><b>In the log's apply thread.</b> {@link org.crosscut.ledger.Ledger} is the deterministic
 * state machine. Its {@code LedgerState} is the accounts, the summed pairs, the {@code KeyTable}
 * that makes retries harmless, the {@link org.crosscut.ledger.PeerTotals} and the {@code Window}.
 * {@code RowLoader} is its inner loop. Keys and transfers are erased by {@code Ages}, the time that
 * entries' {@link org.crosscut.ledger.Stamp}s prove to have passed, which each node's {@code
 * Stamper} measures. {@code DatedKeys} holds the keys of entries from before there were such
 * stamps. {@link org.crosscut.ledger.Provenance} learns from each batch's {@code Origin} the
 * currency, the {@link org.crosscut.ledger.Load}s and the {@link org.crosscut.ledger.Payees}.
 * {@code Spellings} joins new rows to ids that were stored in another spelling, and {@code Dates}
 * checks the dates by which the window leaves an {@code Epoch} out. The {@link
 * org.crosscut.ledger.Watermark} tells this history from an older copy's.
 *
 * <p><b>Before a load.</b> A sender asks for the {@link org.crosscut.ledger.Twins} of its rows,
 * among those saved with {@link org.crosscut.ledger.Marks}, and hears {@link
 * org.crosscut.ledger.LoadsChanged} if another load comes between. A {@code FeedMarker} marks the
 * rows that a {@link org.crosscut.ledger.Feed} posts, for {@code PostedRows}. For rows without
 * marks it asks for {@link org.crosscut.ledger.Sightings} of its {@code OwnedRows}, which come from
 * {@code LoadedRows} and {@code OldPairs}. {@code KnownRows} holds the three tables.
 *
 * <p><b>In a round.</b> A {@link org.crosscut.ledger.Snapshot} is the ledger at one cut: {@link
 * org.crosscut.ledger.Accounts}, which a worker reads by {@link org.crosscut.ledger.NamePage}, and
 * {@link org.crosscut.ledger.Shards} that it can turn into edges under a {@link
 * org.crosscut.base.Weighting}. Workers may keep a {@link org.crosscut.ledger.ShardCopy} of each.
 * They keep lists of {@code Names}, and sort them by a {@code Hasher}. The result is a {@link
 * org.crosscut.ledger.LabelTable}: a {@code LabelIndex}, and the files of each {@code LabelPart}. A
 * part reads an {@code Excerpt} of the last table with a {@code BucketCursor}, one {@code Bucket}
 * at a time.
 *
 * <p>{@link org.crosscut.ledger.LocalLedger} joins intake and ledger with no log between them.
 */
package org.crosscut.ledger;
