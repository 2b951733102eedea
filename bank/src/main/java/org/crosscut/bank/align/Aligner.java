package org.crosscut.bank.align;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Bundles;
import org.crosscut.protocol.wire.PageBundles.Place;

/**
 * Aligns a bank with all its peers at once, on one thread and the pool's.
 *
 * <p>All slices take each step together: ask, answer the peers' questions, and hear their answers.
 * A bank sends all of a step's questions before it waits for anything of that step, so no two can
 * wait for each other.
 *
 * @param rolls by bank, the ghosts there; for this bank, all its accounts in the dictionary
 */
public record Aligner(
    RoundSpec spec,
    Courier courier,
    int bank,
    KeyedHash hasher,
    List<Roll> rolls,
    NameSource names) {
  private static final String OFFER = "align/offer";
  private static final int BYTES_HEARD_AT_ONCE = 1 << 20;

  /** Hears what the peers' offers foretell, before any memory is taken for it. */
  public interface Outlook {
    /**
     * @param paid the entries of all their lists of ghosts here
     * @param unmirrored how many of those the mirrors lack, at least
     */
    void foresee(long paid, long unmirrored);
  }

  static IntStream peers(int bank, int banks) {
    return IntStream.range(0, banks).filter(peer -> peer != bank);
  }

  static List<byte[]> fromPeers(Courier courier, int bank, int banks, String topic) {
    return courier.receiveAll(
        peers(bank, banks).mapToObj(peer -> new Courier.From(peer, topic)).toList());
  }

  /**
   * Waits for the peers.
   *
   * @param vertices the places in the bank's own roll that are in its share; it is added to
   * @param guesses by peer, the places that its mirrors pay, ascending; they are used up
   */
  public Alignment run(BitSet vertices, List<int[]> guesses, Outlook outlook) {
    int firstAdded = names.ids();
    List<PayerSide> payers = offer();
    courier.vouch(vertices.cardinality());
    List<Map<Slice, Tally>> offers = new ArrayList<>();
    fromPeers(courier, bank, rolls.size(), OFFER).forEach(offer -> offers.add(Tally.decode(offer)));
    offers.add(bank, Map.of());
    long[] offered = offers.stream().mapToLong(offer -> sizes(offer).sum()).toArray();
    outlook.foresee(
        LongStream.of(offered).sum(),
        IntStream.range(0, offered.length)
            .mapToLong(peer -> Math.max(0, offered[peer] - guesses.get(peer).length))
            .sum());

    Roll own = rolls.get(bank);
    Unknown unknown =
        new Unknown(
            own, hasher, names, offers.stream().flatMapToLong(Aligner::sizes).summaryStatistics());
    Census census = new Census(vertices, LongStream.of(offered).max().orElseThrow());
    List<List<PayeeSide>> payees =
        Parallel.map(
            offers.size(),
            peer -> guess(peer, offers.get(peer), guesses.set(peer, new int[0]), unknown, census));
    Runnable vouch = () -> courier.vouch(census.vertices());
    vouch.run();
    converse(payees.stream().flatMap(List::stream).toList(), payers, vouch);
    return Alignment.of(own, vertices, unknown, payees, firstAdded);
  }

  private static LongStream sizes(Map<Slice, Tally> offer) {
    return offer.values().stream().mapToLong(Tally::size);
  }

  private List<PayerSide> offer() {
    List<PayerSide> all = new ArrayList<>();
    peers(bank, rolls.size())
        .forEach(peer -> {
          Roll ghosts = rolls.get(peer);
          List<PayerSide> sides =
              Slice.of(ghosts.size()).stream()
                  .map(slice -> new PayerSide(peer, ghosts, slice))
                  .toList();
          courier.send(
              peer,
              OFFER,
              Tally.encode(ghosts.size(), Parallel.map(sides.size(), i -> sides.get(i).offer())));
          all.addAll(sides);
        });
    return all;
  }

  private List<PayeeSide> guess(
      int peer, Map<Slice, Tally> offer, int[] mirrored, Unknown unknown, Census census) {
    Roll own = rolls.get(bank);
    List<Map.Entry<Slice, Tally>> slices = List.copyOf(offer.entrySet());
    return Parallel.map(
        slices.size(),
        i -> {
          Slice slice = slices.get(i).getKey();
          int[] places = Indices.between(mirrored, slice.first(own), slice.end(own));
          return new PayeeSide(own, peer, slice, slices.get(i).getValue(), places, unknown, census);
        });
  }

  private void converse(List<PayeeSide> allPayees, List<PayerSide> allPayers, Runnable vouch) {
    List<PayeeSide> payees = allPayees;
    List<PayerSide> payers = allPayers;
    for (int step = 0; !payees.isEmpty() || !payers.isEmpty(); step++) {
      if (step == Request.MAX_STEPS) {
        throw new FormatException("a peer still asks after " + step + " steps of alignment");
      }
      payees = ask(step, payees);
      payers = answer(step, payers);
      hear(step, payees, vouch);
    }
  }

  /** Returns those that expect a reply. */
  private List<PayeeSide> ask(int step, List<PayeeSide> payees) {
    bundles(Request.topic(step))
        .send(ofPayees(payees), _ -> true, i -> payees.get(i).request().encode());

    return payees.stream().filter(payee -> !(payee.request() instanceof Request.Done)).toList();
  }

  /** Returns those that will be asked again. */
  private List<PayerSide> answer(int step, List<PayerSide> payers) {
    List<byte[]> arrived = bundles(Request.topic(step)).receive(ofPayers(payers));

    List<PayerSide> asked = new ArrayList<>();
    List<Request> requests = new ArrayList<>();
    for (int i = 0; i < payers.size(); i++) {
      Request request = Request.decode(arrived.get(i));
      if (!(request instanceof Request.Done)) {
        asked.add(payers.get(i));
        requests.add(request);
      }
    }
    if (asked.isEmpty()) return asked;
    List<byte[]> replies;
    try (NameBins named = namesFor(asked, requests)) {
      replies =
          Parallel.map(
              asked.size(), i -> asked.get(i).answer(requests.get(i), () -> named.read(i).names()));
    }
    bundles(Request.replyTopic(step)).send(ofPayers(asked), _ -> true, replies::get);
    return asked;
  }

  private Bundles bundles(String topic) {
    return new Bundles(spec, courier, topic, Integer.MAX_VALUE);
  }

  private static List<Place> ofPayees(List<PayeeSide> sides) {
    return sides.stream().map(side -> new Place(side.peer(), side.slice().number())).toList();
  }

  private static List<Place> ofPayers(List<PayerSide> sides) {
    return sides.stream().map(side -> new Place(side.peer(), side.slice().number())).toList();
  }

  /** A bin for each answer. */
  private NameBins namesFor(List<PayerSide> asked, List<Request> requests) {
    List<int[]> ids =
        Parallel.map(asked.size(), i -> asked.get(i).named(requests.get(i)).toArray());
    // The names that a peer lacks are mostly the newest.
    int first = ids.stream().flatMapToInt(Arrays::stream).min().orElse(Integer.MAX_VALUE);
    int[] answerOfId = new int[Math.max(0, names.ids() - first)];
    Arrays.fill(answerOfId, -1);
    for (int i = 0; i < ids.size(); i++) {
      for (int id : ids.get(i)) answerOfId[id - first] = i;
    }
    return new NameBins(
        names,
        id -> id < first ? -1 : answerOfId[id - first],
        asked.size(),
        (answer, _, _, _) -> answer);
  }

  /** Peer by peer, since the next one's lists may fit the bound only once these have raised it. */
  private void hear(int step, List<PayeeSide> payees, Runnable vouch) {
    for (List<PayeeSide> sides :
        payees.stream()
            .collect(Collectors.groupingBy(PayeeSide::peer, TreeMap::new, Collectors.toList()))
            .values()) {
      for (int first = 0; first < sides.size(); ) {
        first += hearSome(step, sides.subList(first, sides.size()));
      }
      vouch.run();
    }
    payees.forEach(PayeeSide::settle);
  }

  /** Returns for how many of the first sides. The heap then does not follow the ids' length. */
  private int hearSome(int step, List<PayeeSide> sides) {
    List<byte[]> replies = new ArrayList<>();
    List<Place> places = ofPayees(sides);
    for (long bytes = 0; bytes < BYTES_HEARD_AT_ONCE && replies.size() < sides.size(); ) {
      List<byte[]> some =
          bundles(Request.replyTopic(step))
              .receiveSome(places.subList(replies.size(), places.size()));
      replies.addAll(some);
      bytes += some.stream().mapToLong(reply -> reply.length).sum();
    }

    Parallel.forEach(replies.size(), i -> sides.get(i).hear(replies.get(i)));
    return replies.size();
  }
}
