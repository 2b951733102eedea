package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Refusal;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.wire.Announcement;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.UploadHeader.Peer;

/** How the banks' uploads fit together. Every rank derives the same layout from their headers. */
final class Layout {
  private static final int MOST_IDS = Integer.MAX_VALUE - 8;

  private final List<UploadHeader> headers;
  private final int[] rosterPages;
  private final int[] secondStream;
  private final Partition ghosts;

  private Layout(List<Announcement> announced, int[] rosterPages) {
    this.headers = announced.stream().map(Announcement::header).toList();
    this.secondStream = announced.stream().mapToInt(Announcement::secondStream).toArray();
    this.rosterPages = rosterPages;
    this.ghosts =
        ranges(
            "accounts paid from other banks",
            headers.stream().mapToInt(h -> h.ghostStarts()[h.peers().size()] - h.vertices()));
  }

  /**
   * Throws {@link FormatException} unless all uploads were made against the same cuts.
   *
   * @param rosterPages from a bank, how many parts come before its edges
   */
  static Layout of(List<UploadHeader> headers, IntUnaryOperator rosterPages) {
    return announced(
        headers.stream().map(header -> new Announcement(header, 0)).toList(), rosterPages);
  }

  /** The same, with the order in which pages will come. */
  static Layout announced(List<Announcement> all, IntUnaryOperator rosterPages) {
    Layout layout = new Layout(all, IntStream.range(0, all.size()).map(rosterPages).toArray());
    for (int payer = 0; payer < layout.banks(); payer++) {
      for (int payee = 0; payee < layout.banks(); payee++) {
        layout.requireAgreement(payer, payee);
      }
    }
    return layout;
  }

  private void requireAgreement(int payer, int payee) {
    Peer seen = peer(payer, payee);
    long cut = cut(payee);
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
    return header(sender).peers().get(about);
  }

  int banks() {
    return headers.size();
  }

  UploadHeader header(int bank) {
    return headers.get(bank);
  }

  List<UploadHeader> headers() {
    return headers;
  }

  long cut(int bank) {
    return peer(bank, bank).cut();
  }

  int rosterPages(int bank) {
    return rosterPages[bank];
  }

  Parts.Part part(Tiling.Page page) {
    return new Parts.Part(page.bank(), rosterPages[page.bank()] + page.index());
  }

  /** The part of the same page that comes so many later. */
  Parts.Part after(Parts.Part part, int later) {
    return new Parts.Part(
        part.bank(), part.number() + later * EdgePage.count(header(part.bank()).vertices()));
  }

  Tiling tiling(int ranks) {
    long[] crossing =
        headers.stream()
            .mapToLong(header ->
                header.peers().stream().mapToLong(peer -> (long) peer.ghosts() + peer.paid()).sum())
            .toArray();
    return new Tiling(rows(), crossing, secondStream, ranks);
  }

  /** By bank. */
  int[] rows() {
    return headers.stream().mapToInt(UploadHeader::vertices).toArray();
  }

  /** Throws {@link FormatException} unless the index is of the upload that was announced. */
  Upload open(byte[] index, long round, int bank) {
    Upload upload = Upload.open(index, round, bank);
    UploadHeader found = upload.header().withoutErrors();
    if (!found.equals(header(bank)) || upload.rosterPages() != rosterPages[bank]) {
      throw new FormatException(
          "bank %d announced %s with %d pages of roster, but uploaded %s with %d"
              .formatted(bank, header(bank), rosterPages[bank], found, upload.rosterPages()));
    }
    return upload;
  }

  /** By payer. */
  Partition ghosts() {
    return ghosts;
  }
}
