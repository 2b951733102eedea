/**
 * Judges a history, with no access to the cluster. The {@code Checker} indexes it as {@code
 * Receipts} and {@code Rounds}, rebuilds {@code Snapshots}, and has {@code SavedCheck}, {@code
 * ExportCheck}, {@code ReadCheck}, {@code StaleCheck} and {@code RecoveryCheck} fill in the {@code
 * Findings} for each {@code Promise}.
 */
package org.crosscut.lab.faults.check;
