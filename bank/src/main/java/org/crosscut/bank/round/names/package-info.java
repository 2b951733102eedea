/**
 * Joins a bank's accounts' names to the numbers under which other sites know them. Each rank has a
 * part of every list.
 *
 * <ol>
 *   <li>{@link org.crosscut.bank.round.names.HashedPages} reads and hashes the dictionary, and
 *       {@link org.crosscut.bank.round.names.SlicedAccounts} sorts it into slices. Names cross
 *       ranks in a {@link org.crosscut.bank.round.names.NameShuffle}, as {@code PackedNames}.
 *   <li>{@link org.crosscut.bank.round.names.Alignment} is what the peers then agree to.
 *   <li>{@code RowOrder} gives out the rows, and has the {@code CodedRoster} for the hub. {@code
 *       Stretches} says where each rank's part of a list begins.
 *   <li>{@code AlignedShare} makes the {@link org.crosscut.bank.round.names.RowMap}, which moves
 *       values between the share's vertices and the {@code Pieces} of messages. Only {@code
 *       OwnNames} stay, for the label table and for {@code AuditPseudonyms}.
 * </ol>
 */
package org.crosscut.bank.round.names;
