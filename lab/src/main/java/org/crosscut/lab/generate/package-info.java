/**
 * Seeded synthetic transfers. A dataset is a rule, not a list, so any part of it can be made on any
 * thread or machine.
 *
 * <ul>
 *   <li>{@link org.crosscut.lab.generate.Dataset}: accounts, planted clusters and {@link
 *       org.crosscut.lab.generate.Flow}s of transfers.
 *   <li>{@link org.crosscut.lab.generate.Payments}: the payments graph, made of {@code Communities}
 *       and {@code Rings} of each {@link org.crosscut.lab.generate.RingShape}.
 *   <li>{@link org.crosscut.lab.generate.HardGraph}: the named hard cases; {@code Oddities} builds
 *       those that are more than a setting of the payments graph.
 *   <li>{@link org.crosscut.lab.generate.DatasetFiles}: a dataset as files or as batches, in {@code
 *       CsvRows}. {@link org.crosscut.lab.generate.Batches} deals transfers to the banks that see
 *       them, and {@link org.crosscut.lab.generate.AccountIds} spells the accounts.
 * </ul>
 */
package org.crosscut.lab.generate;
