package org.crosscut.bank.align;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.bank.align.PayeeSide.Payees;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Background;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Aligns a bank with all its peers at once. With whole mirrors it waits for one one-way trip. */
public final class Aligner {
  private static final Logger LOG = LoggerFactory.getLogger(Aligner.class);

  /** What was agreed with one peer: its accounts that are paid from here, and the reverse. */
  private record Agreement(Column ghosts, Payees payees) {}

  private Aligner() {}

  /**
   * Returns as soon as this bank has what it needs. A peer that is still mending its guess is
   * served in the background, until it is done or the courier is aborted.
   *
   * @param live the dictionary ids at either end of a pair that this bank owns
   */
  public static Alignment run(
      Courier courier,
      RoundSpec spec,
      int bank,
      Snapshot snapshot,
      BitSet live,
      byte[] secret,
      Depot depot) {
    OrderKey order = OrderKey.ofPseudonyms(secret, spec.round());
    Directory directory = new Directory(snapshot, spec.hub(), bank, live, order, depot);
    Turns turns = new Turns();
    List<Aside<Agreement>> pending = new ArrayList<>();
    for (int other = 0; other < spec.hub(); other++) {
      int peer = other;
      byte[] pairKey = OrderKey.derive(secret, "ghosts at " + peer, spec.round()).bytes();
      PayerSide payer =
          new PayerSide(
              courier, peer, directory.accounts(), directory.ghosts(peer), pairKey, turns);
      pending.add(
          new Aside<>(
              "align-payee",
              () ->
                  peer == bank
                      ? new Agreement(Column.EMPTY, new Payees(new BitSet(), List.of()))
                      : agree(payer, directory)));
    }
    try {
      return combine(directory, pending.stream().map(Aside::await).toList());
    } finally {
      pending.forEach(Aside::close);
    }
  }

  private static Agreement agree(PayerSide payer, Directory directory) {
    int peer = payer.peer();
    payer.offer(directory.order());
    BitSet guess = directory.guess(peer);
    Offer offer = Offer.decode(payer.courier().receive(peer, Offer.TOPIC));
    Background.start("align-payer", () -> serve(payer, offer.orderKey()));
    Payees payees =
        new PayeeSide(payer.courier(), peer, directory, offer, guess, payer.turns()).resolve();
    Column ghosts = payer.ghosts();
    Supplier<Column> sort =
        () ->
            offer
                .orderKey()
                .sort(ghosts.slices().stream(), ghosts.size(), payer.accounts(), directory.depot());
    return new Agreement(payer.turns().take(sort), payees);
  }

  private static void serve(PayerSide payer, OrderKey peersOrder) {
    try {
      payer.serve(peersOrder);
    } catch (Aborted e) {
      LOG.debug("stopped aligning: {}", e.getMessage());
    } catch (RuntimeException e) {
      LOG.warn("cannot answer bank {} about its accounts: {}", payer.peer(), e.toString());
    }
  }

  /** An account is a vertex if it is live here or some peer pays it. */
  private static Alignment combine(Directory directory, List<Agreement> agreed) {
    List<byte[]> adopted = new ArrayList<>();
    List<BitSet> lacking = adopt(agreed, adopted);
    BitSet known = directory.liveOwn();
    agreed.forEach(agreement -> known.or(agreement.payees().known()));
    Payees vertices = new Payees(known, adopted);
    Names names = new Names(directory.accounts(), adopted);
    int count = known.cardinality() + adopted.size();
    Column own = directory.order().sort(vertices.ids(), count, names, directory.depot());
    List<Ids> paid =
        IntStream.range(0, agreed.size())
            .mapToObj(peer -> new Ids(agreed.get(peer).payees().known(), lacking.get(peer)))
            .toList();
    return new Alignment(own, names, agreed.stream().map(Agreement::ghosts).toList(), paid);
  }

  /** Lists each lacking name once, and returns the places of each peer's. */
  private static List<BitSet> adopt(List<Agreement> agreed, List<byte[]> adopted) {
    Map<ByteBuffer, Integer> placeOfName = new HashMap<>();
    List<BitSet> paid = new ArrayList<>();
    for (Agreement agreement : agreed) {
      BitSet lacking = new BitSet();
      for (byte[] name : agreement.payees().lacking()) {
        Integer earlier = placeOfName.putIfAbsent(ByteBuffer.wrap(name), adopted.size());
        lacking.set(earlier != null ? earlier : adopted.size());
        if (earlier == null) adopted.add(name);
      }
      paid.add(lacking);
    }
    return paid;
  }
}
