/**
 * Stolen money in ordinary traffic, to judge traces by.
 *
 * <p>{@link org.crosscut.lab.scams.Scams} has {@code Everyday} payments, and {@code Chains} of
 * mules in each {@link org.crosscut.lab.scams.Shape}. A {@link org.crosscut.lab.scams.Score}
 * compares alerts with the truth. They come from a cluster, or from {@link
 * org.crosscut.lab.scams.PaperTraces}, which applies the rule with no ledger and no links.
 */
package org.crosscut.lab.scams;
