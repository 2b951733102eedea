/**
 * All that reads a ledger of releases 0.1 to 0.4. The running ledger knows nothing of them.
 *
 * <p>A voter starts with an old checkpoint, or none, and its log goes on with old entries. Voters
 * differ in where the one ends and the others begin, and only the log can say which entries count.
 * So {@link org.crosscut.upgrade.OldData} only collects both, until the log's first new entry. Then
 * {@code Conversion} fills the ledger, with a result that depends on the log alone.
 *
 * <p>It first learns what each {@code OldEntry} did. For that {@code OldLedger} is the part of
 * 0.4's state machine that decides, with its {@code OldKeys}, {@code OldLoads} and {@code
 * OldWindow}. Their rules must never change. It then adds the checkpoint's {@code OldFiles} and the
 * saved batches' rows. What a wrong date has erased goes to {@link
 * org.crosscut.upgrade.ErasedRows}.
 *
 * <p>{@link org.crosscut.upgrade.OldFile} lets {@code ingest} know a file that was loaded then.
 */
package org.crosscut.upgrade;
