/**
 * The messages of a round, in the order sent. Those of {@code bank.align} come before them, the
 * {@link org.crosscut.protocol.outcome.Outcome} after, and {@link org.crosscut.protocol.flows}
 * beside them.
 *
 * <ul>
 *   <li>{@link org.crosscut.protocol.wire.Announcement}: bank to hub.
 *   <li>{@link org.crosscut.protocol.wire.GhostClasses}: bank to bank, first as support.
 *   <li>{@link org.crosscut.protocol.wire.Upload}, with its {@link
 *       org.crosscut.protocol.wire.RosterPage}s and {@link org.crosscut.protocol.wire.EdgePage}s,
 *       each as a {@link org.crosscut.protocol.wire.SplitPage} or in {@link
 *       org.crosscut.protocol.wire.EdgeLayers}, a {@link org.crosscut.protocol.wire.Patch}, and its
 *       {@link org.crosscut.protocol.wire.UploadTerms}: bank to hub.
 *   <li>{@link org.crosscut.protocol.wire.EarlierLabels} and {@link
 *       org.crosscut.protocol.wire.EarlierRings}: bank to hub.
 *   <li>{@link org.crosscut.protocol.wire.Assignment}: hub to bank.
 *   <li>{@link org.crosscut.protocol.wire.GhostLabels}, or {@link
 *       org.crosscut.protocol.wire.GuessedLabels} with its {@code ReedSolomon} code: bank to bank.
 *   <li>{@link org.crosscut.protocol.wire.Watchlist}: hub to bank. Earlier ones may ask for
 *       payments with non-members and, after a quiet night, for the rings whose weights changed.
 *   <li>{@link org.crosscut.protocol.wire.LabelChanges}: bank to bank and to hub.
 *   <li>{@link org.crosscut.protocol.wire.Credits}: bank to bank.
 *   <li>{@link org.crosscut.protocol.wire.ClusterIds}: hub to bank.
 *   <li>{@link org.crosscut.protocol.wire.TallySums} and {@link
 *       org.crosscut.protocol.wire.RingOverlaps}: bank to hub.
 *   <li>{@link org.crosscut.protocol.wire.ClusterSums}: bank to hub.
 * </ul>
 *
 * <p>Nearly all are numbers coded by {@link org.crosscut.protocol.wire.SymbolWriter}, rows through
 * {@code RowCoder} and labels through {@code LabelRuns}. In their grammars, {@code Symbols(...)}
 * encloses such numbers, a {@code set} is a count and ascending gaps, and an {@code amount} is a
 * step of a {@link org.crosscut.protocol.wire.LogScale}. Short messages are plain {@code Bits(...)}
 * of a {@link org.crosscut.protocol.wire.BitWriter}. Long lists go in pieces, under numbered {@link
 * org.crosscut.protocol.wire.Topics}, and between banks in {@link
 * org.crosscut.protocol.wire.Bundles}.
 */
package org.crosscut.protocol.wire;
