package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.bank.align.PayeeSide.Payees;
import org.crosscut.graph.Aborted;
import org.crosscut.graph.Aside;
import org.crosscut.graph.Background;
import org.crosscut.graph.Parallel;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Aligns a bank with all its peers at once. With whole mirrors it waits for one one-way trip. */
public final class Aligner {
  private static final Logger LOG = LoggerFactory.getLogger(Aligner.class);

  /** What was agreed with one peer: its accounts that are paid from here, and the reverse. */
  private record Agreement(int[] ghosts, Payees payees) {}

  private Aligner() {}

  /**
   * Returns as soon as this bank has what it needs. A peer that is still mending its guess is
   * served in the background, until it is done or the courier is aborted.
   *
   * @param live the dictionary ids at either end of a pair that this bank owns
   */
  public static Alignment run(
      Courier courier, RoundSpec spec, int bank, Snapshot snapshot, BitSet live, byte[] secret) {
    OrderKey order = OrderKey.ofPseudonyms(secret, spec.round());
    Directory directory = new Directory(snapshot.accounts(), spec.hub(), bank, live, order);
    List<Aside<Agreement>> pending = new ArrayList<>();
    for (int other = 0; other < spec.hub(); other++) {
      int peer = other;
      byte[] pairKey = OrderKey.derive(secret, "ghosts at " + peer, spec.round()).bytes();
      PayerSide payer =
          new PayerSide(courier, peer, directory.accounts(), directory.live(peer), pairKey);
      pending.add(
          new Aside<>(
              "align-payee",
              () ->
                  peer == bank
                      ? new Agreement(new int[0], new Payees(new BitSet(), List.of()))
                      : agree(payer, directory, snapshot)));
    }
    try {
      return combine(directory, pending.stream().map(Aside::await).toList());
    } finally {
      pending.forEach(Aside::close);
    }
  }

  private static Agreement agree(PayerSide payer, Directory directory, Snapshot snapshot) {
    int peer = payer.peer();
    payer.offer(directory.order());
    BitSet guess = snapshot.mirroredPayees(peer);
    Offer offer = Offer.decode(payer.courier().receive(peer, Offer.TOPIC));
    Names names = new Names(directory.accounts());
    long[] orderHashes = offer.orderKey().hash(payer.ghosts(), names);
    Background.start("align-payer", () -> serve(payer, orderHashes));
    Payees payees = new PayeeSide(payer.courier(), peer, directory, offer, guess).resolve();
    return new Agreement(OrderKey.sort(payer.ghosts(), orderHashes, names), payees);
  }

  private static void serve(PayerSide payer, long[] orderHashes) {
    try {
      payer.serve(orderHashes);
    } catch (Aborted e) {
      LOG.debug("stopped aligning: {}", e.getMessage());
    } catch (RuntimeException e) {
      LOG.warn("cannot answer bank {} about its accounts: {}", payer.peer(), e.toString());
    }
  }

  /** An account is a vertex if it is live here or some peer pays it. */
  private static Alignment combine(Directory directory, List<Agreement> agreed) {
    List<byte[]> adopted = new ArrayList<>();
    int[][] paid = adopt(agreed, adopted);
    BitSet known = new BitSet();
    Arrays.stream(directory.live(directory.bank())).forEach(known::set);
    agreed.forEach(agreement -> known.or(agreement.payees().known()));
    int[] vertices = new Payees(known, adopted).ids();
    Names names = new Names(directory.accounts(), adopted);
    int[] own = OrderKey.sort(vertices, directory.order().hash(vertices, names), names);

    int firstKnown = adopted.size();
    int[] pseudonym = new int[firstKnown + known.length()];
    for (int rank = 0; rank < own.length; rank++) pseudonym[firstKnown + own[rank]] = rank;
    Parallel.forEach(
        paid.length,
        peer -> {
          BitSet pseudonyms = new BitSet(own.length);
          for (int id : paid[peer]) pseudonyms.set(pseudonym[firstKnown + id]);
          paid[peer] = Bits.members(pseudonyms);
        });
    int[][] ghosts = agreed.stream().map(Agreement::ghosts).toArray(int[][]::new);
    return new Alignment(own, names, ghosts, paid);
  }

  /** Lists each lacking name once, and returns each peer's payees as in {@link Alignment#own}. */
  private static int[][] adopt(List<Agreement> agreed, List<byte[]> adopted) {
    Map<ByteBuffer, Integer> idOfName = new HashMap<>();
    int[][] paid = new int[agreed.size()][];
    for (int peer = 0; peer < paid.length; peer++) {
      Payees payees = agreed.get(peer).payees();
      IntArrayList ids = IntArrayList.wrap(Bits.members(payees.known()));
      for (byte[] name : payees.lacking()) {
        Integer earlier = idOfName.putIfAbsent(ByteBuffer.wrap(name), ~adopted.size());
        ids.add(earlier != null ? earlier : ~adopted.size());
        if (earlier == null) adopted.add(name);
      }
      paid[peer] = ids.toIntArray();
    }
    return paid;
  }
}
