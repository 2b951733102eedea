package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.Courier;

/**
 * Works out which of this bank's accounts one peer pays. Mirrors give a first guess, and each
 * remedy costs one round trip:
 *
 * <ol>
 *   <li>a sketch, which mends the guess or replaces it;
 *   <li>a second, if the first was too small;
 *   <li>the names of the accounts that the sketch showed this bank to lack;
 *   <li>all names, if that is cheaper than a sketch or nothing else has worked.
 * </ol>
 *
 * <p>Only a guess that matches the peer's tally is accepted, so no estimate can make it wrong.
 */
final class PayeeSide {
  /** The accounts that a peer pays: dictionary ids, and the names that the dictionary lacks. */
  record Payees(BitSet known, List<byte[]> lacking) {
    /** All of them in slices, with {@code ~i} for {@code lacking.get(i)}. */
    Stream<int[]> ids() {
      int[] negative = IntStream.range(0, lacking.size()).map(i -> ~i).toArray();
      return Stream.concat(Bits.slices(known), Stream.of(negative));
    }
  }

  private static final int SPARE_BITS = 5;

  private final Courier courier;
  private final int peer;
  private final Directory directory;
  private final Offer offer;
  private final Turns turns;
  private final BitSet known;
  private final List<byte[]> lacking = new ArrayList<>();
  private int step;

  /** Of {@link #known}. It follows small changes, which spares hashing the rest again. */
  private Tally knownTally;

  /** {@code guess} is changed in place. */
  PayeeSide(
      Courier courier, int peer, Directory directory, Offer offer, BitSet guess, Turns turns) {
    this.courier = courier;
    this.peer = peer;
    this.directory = directory;
    this.offer = offer;
    this.turns = turns;
    this.known = guess;
    this.knownTally = tallyOf(Bits.slices(guess));
  }

  Payees resolve() {
    Tally guessed = tally();
    if (!guessed.matches(offer.ghosts()) && !mendBySketch(guessed)) {
      known.clear();
      knownTally = tallyOf(Stream.empty());
      lacking.clear();
      addNames(new Request.ForAllNames());
      if (!tally().matches(offer.ghosts())) {
        throw new FormatException("the ids from bank " + peer + " do not match their digest");
      }
    }
    courier.send(peer, Request.topic(step), new Request.Done().encode());
    return new Payees(known, lacking);
  }

  /** Returns whether the guess is now right. */
  private boolean mendBySketch(Tally guessed) {
    Tally wanted = offer.ghosts();
    Request first = Remedies.any(wanted.size(), wanted.distance(guessed), directory.ownCount());
    if (!(first instanceof Request.ForSketch shape)) return false;
    if (!applySketch(shape)) {
      // Unless a filter has changed the guess, this is the estimate that has just proved too low.
      double distance = Math.max(wanted.distance(tally()), shape.cells());
      if (!(Remedies.withoutFilter(wanted.size(), distance) instanceof Request.ForSketch larger)
          || !applySketch(larger)) {
        return false;
      }
    }
    return tally().matches(wanted);
  }

  /** Returns false if the sketch's table was too small. */
  private boolean applySketch(Request.ForSketch shape) {
    byte[] reply = ask(shape);
    Tokens tokens = directory.ownTokens(Offer.pairSeed(offer.pairKey()));
    LongSet difference =
        turns
            .take(() -> mend(tokens, Sketch.decode(reply, shape), shape.filterBits()))
            .orElse(null);
    if (difference == null) return false;
    if (!difference.isEmpty()) {
      addNames(
          new Request.ForNames(Tokens.prefixes(difference.toLongArray(), Request.PREFIX_BITS)));
    }
    return true;
  }

  /** Returns the entries of the payees that are lacking here, unless the table is too small. */
  private Optional<LongSet> mend(Tokens tokens, Sketch sketch, int filterBits) {
    if (filterBits > 0) guessByFilter(tokens, sketch.prefixes(), filterBits);
    // Hashing these again is as quick as reading all accounts' tokens, which may be on disk.
    Column guessed = Column.of(Depot.HEAP, Bits.slices(known));
    Tokens.of(guessed, directory.accounts(), directory.order(), tokens.pairSeed())
        .forEach((_, token) -> sketch.table().toggle(token));
    LongSet difference = sketch.table().peelInPlace();
    if (difference == null) return Optional.empty();
    // Few tokens pass this, and the rest are spared a look-up.
    int bits =
        Math.min(
            Request.PREFIX_BITS,
            SPARE_BITS + Integer.SIZE - Integer.numberOfLeadingZeros(difference.size()));
    int[] prefixes =
        difference.longStream().mapToInt(entry -> Tokens.prefix(entry, bits)).toArray();
    IntArrayList wrong = new IntArrayList();
    tokens.forEachWithPrefixIn(
        prefixes,
        bits,
        (id, token) -> {
          if (difference.remove(DifferenceTable.entry(token))) wrong.add(id);
        });
    flip(wrong.toIntArray());
    return Optional.of(difference);
  }

  private void guessByFilter(Tokens tokens, int[] prefixes, int bits) {
    known.clear();
    tokens.forEachWithPrefixIn(prefixes, bits, (id, _) -> known.set(id));
    knownTally = tallyOf(Bits.slices(known));
  }

  private void addNames(Request request) {
    IntArrayList found = new IntArrayList();
    for (byte[] name : NameList.decode(ask(request))) {
      int id = directory.accounts().find(directory.bank(), name);
      if (id < 0) {
        lacking.add(name);
      } else if (!known.get(id)) {
        found.add(id);
      }
    }
    flip(found.toIntArray());
  }

  private void flip(int[] ids) {
    IntArrayList added = new IntArrayList();
    IntArrayList removed = new IntArrayList();
    for (int id : ids) {
      (known.get(id) ? removed : added).add(id);
      known.flip(id);
    }
    knownTally =
        knownTally
            .plus(1, tallyOf(Stream.of(added.toIntArray())))
            .plus(-1, tallyOf(Stream.of(removed.toIntArray())));
  }

  private Tally tally() {
    return knownTally.plus(1, tallyOf(new Payees(new BitSet(), lacking).ids()));
  }

  private Tally tallyOf(Stream<int[]> ids) {
    return Tally.of(offer.pairKey(), ids, new Names(directory.accounts(), lacking));
  }

  private byte[] ask(Request request) {
    courier.send(peer, Request.topic(step), request.encode());
    return courier.receive(peer, Request.replyTopic(step++));
  }
}
