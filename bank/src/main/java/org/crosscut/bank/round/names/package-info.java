/**
 * Joins a share's private numbering to the one agreed with the peers. {@link
 * org.crosscut.bank.round.names.RowOrder} gives out the rows, a {@link
 * org.crosscut.bank.round.names.RowMap} joins the two numberings, and an {@link
 * org.crosscut.bank.round.names.AlignedShare} adds the accounts. {@link
 * org.crosscut.bank.round.names.AuditPseudonyms} keeps what an audit needs.
 */
package org.crosscut.bank.round.names;
