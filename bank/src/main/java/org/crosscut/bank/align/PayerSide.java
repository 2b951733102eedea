package org.crosscut.bank.align;

import java.util.Arrays;
import org.crosscut.base.Column;
import org.crosscut.ledger.Accounts;
import org.crosscut.protocol.Courier;

/** Describes one bank's ghosts at one peer to that peer, in as much detail as it asks for. */
record PayerSide(
    Courier courier, int peer, Accounts accounts, Column ghosts, byte[] pairKey, Turns turns) {
  void offer(OrderKey ownOrder) {
    Tally tally = Tally.of(pairKey, ghosts.slices().stream(), accounts);
    courier.send(peer, Offer.TOPIC, new Offer(ownOrder, pairKey, tally).encode());
  }

  /**
   * Answers requests until the peer is done. No thread waits for this one, so a request that cannot
   * be answered gets an empty reply, which fails the attempt at the peer.
   */
  void serve(OrderKey peersOrder) {
    Tokens tokens = Tokens.of(ghosts, accounts, peersOrder, Offer.pairSeed(pairKey));
    for (int step = 0; step < Request.MAX_STEPS; step++) {
      byte[] asked = courier.receive(peer, Request.topic(step));
      try {
        Request request = Request.decode(asked);
        if (request instanceof Request.Done) return;
        courier.send(peer, Request.replyTopic(step), turns.take(() -> answer(request, tokens)));
      } catch (RuntimeException | OutOfMemoryError e) {
        courier.send(peer, Request.replyTopic(step), new byte[0]);
        throw e;
      }
    }
  }

  private byte[] answer(Request request, Tokens tokens) {
    return switch (request) {
      case Request.ForSketch shape -> Sketch.of(tokens, shape).encode(shape);
      case Request.ForNames(int[] prefixes) ->
          NameList.encode(tokens.select(token -> isAmong(prefixes, token)), accounts::name);
      case Request.ForAllNames _ -> NameList.encode(ghosts.toArray(), accounts::name);
      case Request.Done _ ->
          throw new IllegalArgumentException("a peer that is done gets no reply");
    };
  }

  private static boolean isAmong(int[] prefixes, long token) {
    return Arrays.binarySearch(prefixes, Tokens.prefix(token, Request.PREFIX_BITS)) >= 0;
  }
}
