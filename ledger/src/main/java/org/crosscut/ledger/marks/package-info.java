/**
 * What a row is known by when it comes again. The command line takes these from a file's rows, and
 * a bank from those that a feed posts. Banks store them, so they must never change.
 *
 * <p>A {@link org.crosscut.ledger.marks.RowDigest} stands for the five fields. The {@link
 * org.crosscut.ledger.marks.Marker} finds each {@link org.crosscut.ledger.marks.Clue} among the
 * further columns, such as {@link org.crosscut.ledger.marks.Dates}, and gives a row's marks. A
 * {@link org.crosscut.ledger.marks.ReferenceKey} finds a row whose amount or account has changed.
 */
package org.crosscut.ledger.marks;
