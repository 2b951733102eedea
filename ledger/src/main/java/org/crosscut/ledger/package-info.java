/**
 * A bank's transfers, from a client's CSV to a round's edges, and its published labels.
 *
 * <p><b>In request threads.</b> {@link org.crosscut.ledger.Intake} has {@code BatchParser} turn
 * {@code CsvScanner}'s rows into a {@code Batch} of {@code Transfer}s, by the rules in {@link
 * org.crosscut.ledger.rows} and the sender's {@link org.crosscut.ledger.Terms}. {@code RowNames}
 * digests their ids or contents, and {@code GroupCommit} packs waiting batches into one {@code
 * Entry} for the replicated log.
 *
 * <p><b>In the log's apply thread.</b> {@link org.crosscut.ledger.Ledger} is the deterministic
 * state machine. A {@code Decision} says what each row of a batch does: by its key or offset,
 * {@code ById}, {@code ByContent}, or for changes {@code ByRowKey}, by their {@code Rank}s and
 * {@code PlainNames}. It looks in {@code SavedNames}, through {@code NameSlots}, and asks {@code
 * Admission} about rows that it does not find. That goes by the horizon, and by the {@code Ways}
 * and {@code Sources} of the saved rows. A batch that is not guarded keeps the rules of release
 * 0.5, in {@code EarlyById} and {@code EarlyByContent}, which only old entries reach. {@code
 * Postings} then enters the result in the {@link org.crosscut.ledger.Books} and the {@code Peers}.
 * A {@code DryRun} stops short of that. The rest of {@code LedgerState} is the {@code KeyTable}
 * that makes retries harmless, the {@code Loads}, and the {@link org.crosscut.ledger.Watermark}
 * that tells this history from an older copy's.
 *
 * <p><b>Time.</b> Keys, names and transfers are erased by {@code Ages}, the time that entries'
 * {@link org.crosscut.ledger.Stamp}s prove to have passed, which each node's {@code Stamper}
 * measures. {@code Dates} checks the dates by which the {@code Window} leaves rows out.
 *
 * <p><b>The books.</b> {@code Books} numbers the accounts, and keeps their sums in {@link
 * org.crosscut.ledger.Bins}: one for each booking day and {@link org.crosscut.ledger.Epoch} of
 * logging. A {@code Cut} is a set of bins. It gives its sums a {@code Shard} at a time, which
 * {@link org.crosscut.ledger.DaySums} can read by day. {@code Mirrors} has the keys of mirrors.
 *
 * <p><b>For traces.</b> {@code TimedRows} has the recent rows with a time of day. {@link
 * org.crosscut.ledger.RecentPayments} finds payments by an {@code IdSearch} and an {@code
 * AccountReading}, less reversals by {@code Netting}, for the rule in {@link
 * org.crosscut.ledger.trace}. {@link org.crosscut.ledger.ArmedAccounts} tells of new ones.
 *
 * <p><b>In a round.</b> A {@link org.crosscut.ledger.Snapshot} is the ledger at one cut: {@link
 * org.crosscut.ledger.Accounts}, which a worker reads by {@link org.crosscut.ledger.NamePage}, and
 * {@link org.crosscut.ledger.Shards} that a {@code ShardReader} turns into edges under a {@link
 * org.crosscut.base.Weighting}. A search fetches only some {@code Stretches}. A rank at a voter
 * reads {@link org.crosscut.ledger.CutFiles} itself. From lists of {@code Names}, ranks make a
 * {@link org.crosscut.ledger.LabelTable}: a {@code LabelIndex}, and the files of each {@code
 * LabelPart}. A part reads an {@code Excerpt} of the last table with a {@code BucketCursor}, one
 * {@code Bucket} at a time. A {@code NameBlock} packs each one's names.
 *
 * <p>{@link org.crosscut.ledger.LocalLedger} joins intake and ledger with no log between them.
 */
package org.crosscut.ledger;
