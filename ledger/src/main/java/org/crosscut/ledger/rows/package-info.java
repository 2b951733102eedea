/**
 * The rules for rows of transfers, which a bank's intake and the command line's reader both apply.
 *
 * <p>A source declares what its rows mean in a {@link org.crosscut.ledger.rows.Profile}, which a
 * {@link org.crosscut.ledger.rows.Draft} helps to write. {@link org.crosscut.ledger.rows.Layout}
 * applies it to a header, and {@link org.crosscut.ledger.rows.Meaning} to each {@link
 * org.crosscut.ledger.rows.Row}, which gives its {@link org.crosscut.ledger.rows.Facts}. {@link
 * org.crosscut.ledger.rows.Succession} says what becomes of a row whose name is known. Under a row
 * key, each row is a {@link org.crosscut.ledger.rows.Change}: {@code Feed} reads its {@link
 * org.crosscut.ledger.rows.Operation}, and {@link org.crosscut.ledger.rows.ChangeColumns} its key
 * and {@link org.crosscut.ledger.rows.Sequence}.
 *
 * <p>{@link org.crosscut.ledger.rows.RowShape} checks that fields were split as they were meant,
 * with {@link org.crosscut.ledger.rows.WrittenAmount} for what could be an amount, and {@link
 * org.crosscut.ledger.rows.Ids} and {@link org.crosscut.ledger.rows.ZeroIds} that accounts are
 * real. {@code OtherColumns}, {@code CreditWatch} and {@code StatusWatch} check that no ignored
 * column changes the meaning of an amount. All object with a {@link
 * org.crosscut.ledger.rows.Misread}. {@link org.crosscut.ledger.rows.Currencies} and {@link
 * org.crosscut.ledger.rows.Direction} know the spellings of their values. {@link
 * org.crosscut.ledger.rows.Cells} is for ids on their way out, and {@link
 * org.crosscut.ledger.rows.Digests} for comparing sets of rows.
 */
package org.crosscut.ledger.rows;
