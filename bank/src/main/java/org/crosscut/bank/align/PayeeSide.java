package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.LongStream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.Hasher;
import org.crosscut.ledger.Names;

/**
 * Works out which accounts of one slice one peer pays. Mirrors give a first guess, and each remedy
 * costs one round trip:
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
  private final Slice slice;
  private final Greeting own;
  private final int peer;
  private final Greeting payer;
  private final Tally wanted;
  private final BitSet known = new BitSet();

  /** The names that the dictionary lacks. They may be all of a large bank's, so they lie flat. */
  private ByteWriter lacking = new ByteWriter();

  private Request request;
  private boolean sketchFailed;

  /** {@code own} is this bank's greeting, and {@code payer} and {@code wanted} are the peer's. */
  PayeeSide(Slice slice, Greeting own, int peer, Greeting payer, Tally wanted) {
    this.slice = slice;
    this.own = own;
    this.peer = peer;
    this.payer = payer;
    this.wanted = wanted;
    Arrays.stream(slice.paidBy(peer)).forEach(known::set);
    Tally guessed = tally();
    request =
        guessed.matches(wanted)
            ? new Request.Done()
            : Remedies.any(wanted.size(), wanted.distance(guessed), slice.size());
  }

  Slice slice() {
    return slice;
  }

  int peer() {
    return peer;
  }

  /** What to ask next. */
  Request request() {
    return request;
  }

  /** Takes the reply to {@link #request}. */
  void hear(byte[] reply) {
    if (request instanceof Request.ForSketch shape) {
      request = apply(Sketch.decode(reply, shape), shape);
      return;
    }
    boolean all = request instanceof Request.ForAllNames;
    if (all) {
      known.clear();
      lacking = new ByteWriter();
    }
    NameList.decode(reply).forEach(this::add);
    request = doneOrAllNames();
    if (all && !(request instanceof Request.Done)) {
      throw new FormatException("the ids from bank " + peer + " do not match their digest");
    }
  }

  /** Once done, sets the peer's bit for each account that it pays, known or lacking. */
  void mark(long[] payers, Map<ByteBuffer, Long> payersOfLacking) {
    known.stream().forEach(account -> payers[account] |= 1L << peer);
    Names names = lackingNames();
    for (int name = 0; name < names.size(); name++) {
      payersOfLacking.merge(ByteBuffer.wrap(names.get(name)), 1L << peer, (a, b) -> a | b);
    }
  }

  private Request apply(Sketch sketch, Request.ForSketch shape) {
    long[] tokens = Tokens.of(slice, payer);
    if (shape.filterBits() > 0) {
      known.clear();
      Arrays.stream(Tokens.withPrefixIn(tokens, sketch.prefixes(), shape.filterBits()))
          .forEach(known::set);
    }
    known.stream().forEach(account -> sketch.table().toggle(tokens[account]));
    LongSet difference = sketch.table().peelInPlace();
    if (difference == null) {
      if (sketchFailed) return new Request.ForAllNames();
      sketchFailed = true;
      // Unless a filter has changed the guess, this is the estimate that has just proved too low.
      return Remedies.withoutFilter(
          wanted.size(), Math.max(wanted.distance(tally()), shape.cells()));
    }
    int[] prefixes = Tokens.prefixes(difference.toLongArray(), Request.PREFIX_BITS);
    for (int account : Tokens.withPrefixIn(tokens, prefixes, Request.PREFIX_BITS)) {
      if (difference.remove(DifferenceTable.entry(tokens[account]))) known.flip(account);
    }
    return difference.isEmpty()
        ? doneOrAllNames()
        : new Request.ForNames(Tokens.prefixes(difference.toLongArray(), Request.PREFIX_BITS));
  }

  private void add(byte[] name) {
    long hash = own.order().hasher().hash(name, 0, name.length);
    if (Names.rangeOf(hash, own.slices()) != slice.number()) {
      throw new FormatException("bank " + peer + " sent an id from another slice");
    }
    int account = slice.find(name, hash);
    if (account < 0) {
      lacking.writeBytes(name);
    } else {
      known.set(account);
    }
  }

  private Request doneOrAllNames() {
    return tally().matches(wanted) ? new Request.Done() : new Request.ForAllNames();
  }

  private Tally tally() {
    Hasher hasher = new KeyedHash(payer.pairKey());
    return Tally.of(
        LongStream.concat(
            known.stream().mapToLong(account -> slice.names().hash(account, hasher)),
            Arrays.stream(lackingNames().hashes(hasher))));
  }

  private Names lackingNames() {
    return Names.read(lacking.toArray(), _ -> {});
  }
}
