package org.crosscut.bank.align;

import java.util.Arrays;
import org.crosscut.ledger.Accounts;
import org.crosscut.protocol.Courier;
import org.jspecify.annotations.Nullable;

/** Describes one bank's ghosts at one peer to that peer, in as much detail as it asks for. */
record PayerSide(Courier courier, int peer, Accounts accounts, int[] ghosts, byte[] pairKey) {

  void offer(OrderKey ownOrder) {
    Tally tally = Tally.of(pairKey, ghosts, new Names(accounts));
    courier.send(peer, Offer.TOPIC, new Offer(ownOrder, pairKey, tally).encode());
  }

  /**
   * Answers requests until the peer is done. No thread waits for this one, so a request that cannot
   * be answered gets an empty reply, which fails the attempt at the peer.
   */
  void serve(long[] orderHashes) {
    Tokens tokens = new Tokens(ghosts, orderHashes, Offer.pairSeed(pairKey));
    for (int step = 0; step < Request.MAX_STEPS; step++) {
      byte[] asked = courier.receive(peer, Request.topic(step));
      try {
        byte[] reply = answer(Request.decode(asked), tokens);
        if (reply == null) return;
        courier.send(peer, Request.replyTopic(step), reply);
      } catch (RuntimeException | OutOfMemoryError e) {
        courier.send(peer, Request.replyTopic(step), new byte[0]);
        throw e;
      }
    }
  }

  private byte @Nullable [] answer(Request request, Tokens tokens) {
    return switch (request) {
      case Request.ForSketch shape -> Sketch.of(tokens.of(_ -> true), shape).encode(shape);
      case Request.ForNames(int[] prefixes) ->
          NameList.encode(tokens.select(token -> isAmong(prefixes, token)), accounts::name);
      case Request.ForAllNames _ -> NameList.encode(ghosts, accounts::name);
      case Request.Done _ -> null;
    };
  }

  private static boolean isAmong(int[] prefixes, long token) {
    return Arrays.binarySearch(prefixes, Tokens.prefix(token, Request.PREFIX_BITS)) >= 0;
  }
}
