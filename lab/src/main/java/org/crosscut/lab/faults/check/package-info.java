/**
 * Judges a history, with no access to the cluster. The {@code Checker} indexes it as {@code
 * Receipts} and {@code Rounds}, rebuilds {@code Snapshots}, and has each class named {@code …Check}
 * fill in the {@code Findings} for its share of each {@code Promise}. {@code Figures} adds the
 * times.
 */
package org.crosscut.lab.faults.check;
