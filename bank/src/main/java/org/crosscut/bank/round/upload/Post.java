package org.crosscut.bank.round.upload;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Topics;

/**
 * One rank's way to the other sites after alignment. A list travels in {@link Pieces}, each from
 * the rank that holds it and to the rank that needs it. It speaks of seats, and never sees an
 * account's name or a raw edge.
 *
 * @param cuts each bank's log position, as it told this one
 */
public record Post(RoundSpec spec, int bank, List<Long> cuts, Courier courier, RowMap map) {
  public long cut() {
    return cuts.get(bank);
  }

  /** Sends a message that the whole team has, or only rank 0, once. */
  public void tellHub(String topic, Supplier<byte[]> message) {
    if (map.team().rank() == 0) {
      courier.send(spec.hub(), topic, message.get());
    }
  }

  public byte[] hearHub(String topic) {
    return courier.receive(spec.hub(), topic);
  }

  /** Sends the hub each of this rank's pages of rows. They are coded on several threads. */
  public void sendRows(String topic, Function<Pieces.Piece, byte[]> encode) {
    send(map.seats().ofRows(), _ -> spec.hub(), topic, encode);
  }

  /** Sends each of this rank's pieces of these lists to the list's peer. */
  public void sendToPeers(Pieces lists, String topic, Function<Pieces.Piece, byte[]> encode) {
    send(lists.ofPeers(), Pieces.Piece::peer, topic, encode);
  }

  /** Decodes, on several threads, what the peers sent of this rank's pieces of these lists. */
  public void receiveFromPeers(
      Pieces lists, String topic, BiConsumer<Pieces.Piece, byte[]> decode) {
    receive(
        lists.ofPeers(),
        piece -> new Courier.From(piece.peer(), Topics.piece(topic, piece.number())),
        decode);
  }

  /** Decodes, on several threads, what the hub sent of these pieces. */
  public void receiveFromHub(
      List<Pieces.Piece> pieces,
      Function<Pieces.Piece, String> topic,
      BiConsumer<Pieces.Piece, byte[]> decode) {
    receive(
        pieces,
        piece -> new Courier.From(spec.hub(), Topics.piece(topic.apply(piece), piece.number())),
        decode);
  }

  private void send(
      List<Pieces.Piece> pieces,
      ToIntFunction<Pieces.Piece> site,
      String topic,
      Function<Pieces.Piece, byte[]> encode) {
    List<byte[]> coded = Parallel.map(pieces.size(), i -> encode.apply(pieces.get(i)));
    for (int i = 0; i < pieces.size(); i++) {
      Pieces.Piece piece = pieces.get(i);
      courier.send(site.applyAsInt(piece), Topics.piece(topic, piece.number()), coded.get(i));
    }
  }

  /** Waits first, so that the pool's threads only ever compute. */
  private void receive(
      List<Pieces.Piece> pieces,
      Function<Pieces.Piece, Courier.From> message,
      BiConsumer<Pieces.Piece, byte[]> decode) {
    List<byte[]> arrived = courier.receiveAll(pieces.stream().map(message).toList());
    Parallel.forEach(pieces.size(), i -> decode.accept(pieces.get(i), arrived.get(i)));
  }
}
