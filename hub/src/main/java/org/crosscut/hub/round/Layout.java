package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Refusal;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader.Peer;

/**
 * How the banks' uploads fit together. Every rank derives the same layout from their indexes.
 *
 * <p>A <em>ticket</em> numbers a ghost: all lists of ghosts stand end to end, by the payee's bank
 * and then the payer's.
 */
final class Layout {
  private static final int MOST_IDS = Integer.MAX_VALUE - 8;

  private final List<byte[]> indexes;
  private final List<Upload> uploads;
  private final Partition tickets;

  private Layout(long round, List<byte[]> indexes) {
    int banks = indexes.size();
    this.indexes = indexes;
    this.uploads =
        IntStream.range(0, banks)
            .mapToObj(bank -> Upload.open(indexes.get(bank), round, bank))
            .toList();
    this.tickets =
        ranges(
            "accounts paid from other banks",
            IntStream.range(0, banks * banks).map(list -> peer(list / banks, list % banks).paid()));
  }

  /** Throws {@link FormatException} unless all uploads were made against the same cuts. */
  static Layout of(long round, List<byte[]> indexes) {
    Layout layout = new Layout(round, indexes);
    for (int payer = 0; payer < layout.banks(); payer++) {
      for (int payee = 0; payee < layout.banks(); payee++) {
        layout.requireAgreement(payer, payee);
      }
    }
    return layout;
  }

  private void requireAgreement(int payer, int payee) {
    Peer seen = peer(payer, payee);
    long cut = upload(payee).stamp().cut();
    int paid = peer(payee, payer).paid();
    if (seen.cut() != cut || seen.ghosts() != paid || (payer == payee && paid > 0)) {
      throw new FormatException(
          "bank %d built on %d ghosts of bank %d at cut %d, but that bank uploaded %d at cut %d"
              .formatted(payer, seen.ghosts(), payee, seen.cut(), paid, cut));
    }
  }

  /** Ranges of these sizes, end to end. */
  static Partition ranges(String what, IntStream counts) {
    long[] ends = counts.asLongStream().toArray();
    Arrays.parallelPrefix(ends, Long::sum);
    if (ends[ends.length - 1] > MOST_IDS) {
      throw new Refusal(
          "the graph has %d %s; the hub can number %d"
              .formatted(ends[ends.length - 1], what, MOST_IDS));
    }
    return new Partition(
        IntStream.rangeClosed(0, ends.length).map(i -> i == 0 ? 0 : (int) ends[i - 1]).toArray());
  }

  private Peer peer(int sender, int about) {
    return upload(sender).header().peers().get(about);
  }

  int banks() {
    return uploads.size();
  }

  Upload upload(int bank) {
    return uploads.get(bank);
  }

  List<Upload> uploads() {
    return uploads;
  }

  List<Upload.Stamp> stamps() {
    return uploads.stream().map(Upload::stamp).toList();
  }

  /** The uploads' indexes, as they arrived. */
  List<byte[]> indexes() {
    return indexes;
  }

  int firstTicket(int payee, int payer) {
    return tickets.first(payee * banks() + payer);
  }
}
