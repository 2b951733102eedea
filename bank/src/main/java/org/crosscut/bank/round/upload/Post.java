package org.crosscut.bank.round.upload;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Bundles;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.PageBundles;

/**
 * One rank's way to the other sites after alignment. A list travels in pieces. The ranks take turns
 * to send them, and each reads all that arrive, so no method waits for another rank. It speaks of
 * seats, and never sees an account's name or a raw edge.
 *
 * @param naming may wait for the speaker at first
 */
public record Post(RoundSpec spec, int bank, Team team, Courier courier, Supplier<RowMap> naming) {

  private static final int PIECES_A_BUNDLE = 16;

  /**
   * One message's stretch of a list: of the rows, of a peer's ghosts here, or of the ghosts there.
   *
   * @param site at the other end
   */
  record Piece(int site, int number, int from, int to) {
    int size() {
      return to - from;
    }
  }

  public RowMap map() {
    return naming.get();
  }

  public long cut() {
    return map().cuts().get(bank);
  }

  /** Sends a message that the whole team has, or only rank 0, once. */
  public void tellHub(String topic, Supplier<byte[]> message) {
    if (team.rank() == 0) courier.send(spec.hub(), topic, message.get());
  }

  public byte[] hearHub(String topic) {
    return courier.receive(spec.hub(), topic);
  }

  /** The rows, cut as {@link EdgePage}s. */
  private Stream<Piece> rowPages() {
    return cut(spec.hub(), map().rows(), EdgePage.ROWS);
  }

  /** Tells the hub of each page of rows. The ranks take turns by bundle. */
  void sendPages(String topic, Function<Piece, byte[]> encode) {
    List<Piece> own =
        rowPages()
            .filter(page -> page.number / PageBundles.PAGES % team.size() == team.rank())
            .toList();
    new PageBundles(courier, topic)
        .send(places(own), Parallel.map(own.size(), i -> encode.apply(own.get(i))));
  }

  /** As {@link #receive}, for what the hub says of each page of rows. */
  void receivePages(String topic, BiConsumer<Piece, byte[]> decode) {
    List<Piece> pages = rowPages().toList();
    List<byte[]> arrived = new PageBundles(courier, topic).receive(places(pages));
    Parallel.forEach(pages.size(), i -> decode.accept(pages.get(i), arrived.get(i)));
  }

  private static List<PageBundles.Place> places(List<Piece> pages) {
    return pages.stream().map(page -> new PageBundles.Place(page.site, page.number)).toList();
  }

  /** Of each peer's list of ghosts at this bank. */
  List<Piece> paidPieces() {
    return ofPeers(peer -> map().paidSlots(peer).length);
  }

  /** Of this bank's list of ghosts at each peer. */
  List<Piece> ghostPieces() {
    return ofPeers(this::ghostsAt);
  }

  /** The paid pieces whose labels this bank tells, and not the hub. */
  List<Piece> labelledPaidPieces() {
    return paidPieces().stream()
        .filter(piece -> !viaHub(map().paidSlots(piece.site).length))
        .toList();
  }

  /** The ghosts as their labels come: the short lists are one piece, from the hub. */
  List<Piece> labelledGhostPieces() {
    int joined = shortLists().map(this::ghostsAt).sum();
    return Stream.concat(
            ghostPieces().stream().filter(piece -> !viaHub(ghostsAt(piece.site))),
            cut(spec.hub(), joined, GhostLabels.SEGMENT))
        .toList();
  }

  /** The vertices of a piece of ghosts. */
  int[] ghosts(Piece piece) {
    return piece.site == spec.hub()
        ? Tables.join(shortLists().mapToObj(peer -> map().ghosts(peer, 0, ghostsAt(peer))).toList())
        : map().ghosts(piece.site, piece.from, piece.to);
  }

  /** Where each list begins in a piece of ghosts, and then its size. */
  int[] runs(Piece piece) {
    return piece.site == spec.hub()
        ? GhostLabels.runsViaHub(spec.hub(), this::ghostsAt)
        : new int[] {0, piece.size()};
  }

  private IntStream shortLists() {
    return IntStream.range(0, spec.hub()).filter(peer -> viaHub(ghostsAt(peer)));
  }

  private boolean viaHub(int length) {
    return GhostLabels.viaHub(spec.hub(), length);
  }

  private int ghostsAt(int peer) {
    return map().ghostStart(peer + 1) - map().ghostStart(peer);
  }

  /** The values of the rows in a piece of a peer's list. */
  int[] asPaid(Piece piece, int[] byRow) {
    int[] rows = map().paid(piece.site);
    int[] values = new int[piece.size()];
    for (int i = 0; i < values.length; i++) values[i] = byRow[rows[piece.from + i]];
    return values;
  }

  private List<Piece> ofPeers(IntUnaryOperator length) {
    return IntStream.range(0, spec.hub())
        .boxed()
        .flatMap(peer -> cut(peer, length.applyAsInt(peer), GhostLabels.SEGMENT))
        .toList();
  }

  private static Stream<Piece> cut(int site, int length, int most) {
    return IntStream.range(0, Math.ceilDiv(length, most))
        .mapToObj(i -> new Piece(site, i, i * most, (int) Math.min(length, (i + 1L) * most)));
  }

  /** Sends this rank's turns of the pieces. They are coded on several threads. */
  void send(List<Piece> pieces, String topic, Function<Piece, byte[]> encode) {
    bundles(topic)
        .send(
            places(pieces),
            turn -> turn % team.size() == team.rank(),
            i -> encode.apply(pieces.get(i)));
  }

  /** The same, but two ranks send each, so that the peers wait only for the faster. */
  void sendTwice(List<Piece> pieces, String topic, Function<Piece, byte[]> encode) {
    bundles(topic)
        .send(
            places(pieces),
            turn -> Math.floorMod(turn - team.rank(), team.size()) < 2,
            i -> encode.apply(pieces.get(i)));
  }

  private Bundles bundles(String topic) {
    return new Bundles(spec, courier, topic, PIECES_A_BUNDLE);
  }

  /** Waits for a message about each piece. The result is in their order. */
  Map<Piece, byte[]> await(List<Piece> pieces, String topic) {
    List<byte[]> bodies = bundles(topic).receive(places(pieces));

    Map<Piece, byte[]> arrived = new LinkedHashMap<>();
    for (int i = 0; i < pieces.size(); i++) arrived.put(pieces.get(i), bodies.get(i));
    return arrived;
  }

  /** Waits first and then decodes on several threads, so that the pool's only ever compute. */
  void receive(List<Piece> pieces, String topic, BiConsumer<Piece, byte[]> decode) {
    List<byte[]> arrived = List.copyOf(await(pieces, topic).values());
    Parallel.forEach(pieces.size(), i -> decode.accept(pieces.get(i), arrived.get(i)));
  }
}
