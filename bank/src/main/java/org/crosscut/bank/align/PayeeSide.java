package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Works out which accounts of one slice one peer pays. Mirrors give a first guess, and each remedy
 * costs one round trip:
 *
 * <ol>
 *   <li>a sketch, which mends the guess or replaces it;
 *   <li>a second, if the first was too small;
 *   <li>a list of the whole set, if that is cheaper or both sketches have failed;
 *   <li>the names of the accounts that have proved {@link Unknown};
 *   <li>all names, if nothing else has worked.
 * </ol>
 *
 * <p>Only a guess that matches the peer's tally is accepted, so no estimate can make it wrong.
 */
final class PayeeSide {
  private final Roll own;
  private final int peer;
  private final Slice slice;
  private final Tally wanted;
  private final Unknown unknown;
  private final Census census;

  /** The guess: ascending places in the bank's roll, and numbers of the unknown. */
  private int[] known;

  private int[] lacking = {};
  private Request request;
  private boolean sketchFailed;

  /** The keys of the peer's payees that are unknown here, until their names have been added. */
  private long @Nullable [] missing;

  /** {@code mirrored} is the first guess. */
  PayeeSide(
      Roll own,
      int peer,
      Slice slice,
      Tally wanted,
      int[] mirrored,
      Unknown unknown,
      Census census) {
    this.own = own;
    this.peer = peer;
    this.slice = slice;
    this.wanted = wanted;
    this.unknown = unknown;
    this.census = census;
    known = mirrored;
    Tally guessed = tally();
    request =
        guessed.matches(wanted)
            ? new Request.Done()
            : Remedies.any(
                wanted.size(), wanted.distance(guessed), slice.end(own) - slice.first(own), list());
    count();
  }

  int peer() {
    return peer;
  }

  Slice slice() {
    return slice;
  }

  /** What to ask next. */
  Request request() {
    return request;
  }

  int[] known() {
    return known;
  }

  int[] lacking() {
    return lacking;
  }

  /** Takes the reply to {@link #request}. Call {@link #settle} once all sides have. */
  void hear(byte[] reply) {
    if (request instanceof Request.ForSketch shape) {
      apply(Sketch.decode(reply, shape), shape);
    } else if (request instanceof Request.ForNames) {
      var _ = unknown.learn(slice, NameList.decode(reply));
      return;
    } else if (request instanceof Request.ForList(int bits)
        && new ByteReader(reply).readString().equals(TokenList.FORMAT)) {
      known = find(TokenList.decode(reply, bits), bits);
    } else {
      int[] found = unknown.learn(slice, NameList.decode(reply));
      known = Arrays.stream(found).filter(place -> place >= 0).sorted().toArray();
      lacking = Arrays.stream(found).filter(place -> place < 0).map(place -> ~place).toArray();
      if (!tally().matches(wanted)) {
        throw new FormatException("the ids from bank " + peer + " do not match their digest");
      }
      census.add(unknown.keys(lacking));
      request = new Request.Done();
    }
    count();
  }

  /** A guess counts once it has matched, or has been mended but for the names that are missing. */
  private void count() {
    if (request instanceof Request.Done || missing != null) census.add(known);
    if (missing != null) census.add(missing);
  }

  /** Asks for the names that are missing, or takes them from whichever peer has sent them. */
  void settle() {
    if (missing == null) return;
    lacking = unknown.numbers(missing);
    if (lacking.length < missing.length && !(request instanceof Request.ForNames)) {
      request = unknown.ask(slice, missing);
      return;
    }
    missing = null;
    request = tally().matches(wanted) ? new Request.Done() : new Request.ForAllNames();
  }

  private void apply(Sketch sketch, Request.ForSketch shape) {
    if (shape.filterBits() > 0)
      known = slice.withPrefixes(own, sketch.prefixes(), shape.filterBits());
    for (int place : known) sketch.table().toggle(slice.token(own.hash()[place]));
    LongSet difference = sketch.table().peelInPlace();
    if (difference == null) {
      // Unless a filter has changed the guess, this is the estimate that has just proved too low.
      double distance = Math.max(wanted.distance(tally()), Remedies.MARGIN * shape.cells());
      request = sketchFailed ? list() : Remedies.withoutFilter(wanted.size(), distance, list());
      sketchFailed = true;
      return;
    }
    long[] prefixes =
        difference
            .longStream()
            .map(entry -> entry >>> (Long.SIZE - Unknown.MOST_BITS))
            .sorted()
            .toArray();
    known = inOnlyOne(known, find(prefixes, Unknown.MOST_BITS));
  }

  /** The places of the accounts with these prefixes. Those that none has become missing. */
  private int[] find(long[] prefixes, int bits) {
    int[] places = slice.withPrefixes(own, prefixes, bits);
    LongArrayList keys = new LongArrayList();
    int next = 0;
    for (long prefix : prefixes) {
      while (next < places.length && prefixAt(places[next], bits) < prefix) next++;
      if (next == places.length || prefixAt(places[next], bits) != prefix) {
        keys.add(unknown.key(slice.hash(prefix << (Long.SIZE - bits))));
      }
    }
    missing = keys.toLongArray();
    return places;
  }

  private long prefixAt(int place, int bits) {
    return slice.token(own.hash()[place]) >>> (Long.SIZE - bits);
  }

  /** Of two ascending lists. */
  private static int[] inOnlyOne(int[] first, int[] second) {
    IntArrayList either = new IntArrayList(first.length + second.length);
    for (int a = 0, b = 0; a < first.length || b < second.length; ) {
      int ofFirst = a < first.length ? first[a] : Integer.MAX_VALUE;
      int ofSecond = b < second.length ? second[b] : Integer.MAX_VALUE;
      if (ofFirst != ofSecond) either.add(Math.min(ofFirst, ofSecond));
      if (ofFirst <= ofSecond) a++;
      if (ofSecond <= ofFirst) b++;
    }
    return either.toIntArray();
  }

  private Request list() {
    return new Request.ForList(Math.max(Request.PREFIX_BITS, unknown.bits() - slice.bits()));
  }

  private Tally tally() {
    Tally tally = wanted.blank();
    for (int place : known) tally.add(own.hash()[place], own.check()[place]);
    unknown.addTo(tally, lacking);
    return tally;
  }
}
