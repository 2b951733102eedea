package org.crosscut.ledger;

/**
 * The posted rows that had the same further columns.
 *
 * @param id stands for a load's among {@link Twins}
 * @param clues as {@link org.crosscut.ledger.marks.Clue#write} gives them
 * @param rows how many were ever posted
 */
public record Feed(String id, byte[] clues, long rows) {}
