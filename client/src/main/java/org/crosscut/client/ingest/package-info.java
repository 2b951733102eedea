/**
 * Sends an INPUT to the banks, so that no transfer is lost or doubled however often it is run.
 *
 * <p><b>Reading.</b> {@link org.crosscut.client.ingest.Ingest} first checks every row. Each file's
 * {@code Filling} has a {@code Batcher} cut each bank's rows into its {@code Spool}, and keeps
 * their {@code Prints}, which are of {@link org.crosscut.ledger.marks}. The file as a whole is a
 * {@code Source} with a {@code Span} of days.
 *
 * <p><b>Comparing.</b> For each {@code Bank}'s {@code Share} of the file, a {@code Pairing} fetches
 * the saved rows with equal digests. A {@code Group} pairs those {@code Candidates} one to one, by
 * the {@code Likeness} that a {@code Lens} sees in their marks. The {@code Overlap} with each
 * earlier file, known by its {@code Note}, or with a feed, gives each pair its {@code Verdict}, and
 * the {@code Comparison} leaves those out, or refuses what the user's {@link
 * org.crosscut.client.ingest.Doubts} do not settle, and any {@code Amendments} or false {@code
 * Signs}.
 *
 * <p><b>Sending.</b> Only then does a {@code Sender} for each bank begin. If another load comes
 * between, the bank says so, and all is compared again.
 *
 * <p><b>Earlier releases</b> left no marks. {@code OldLoads} finds those of 0.3 by their {@code
 * OldNote}, {@code Days} and {@code OldFingerprint}, and {@code OldSums} guesses at those of 0.2.
 * Both use a {@code Search}.
 */
package org.crosscut.client.ingest;
