package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.Hasher;
import org.crosscut.ledger.Names;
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
  private final Slice slice;
  private final Greeting own;
  private final int peer;
  private final Greeting payer;
  private final Tally wanted;
  private final Unknown unknown;
  private final Census census;
  private final BitSet known = new BitSet();

  /** The names that the dictionary lacks. They may be all of a large bank's, so they lie flat. */
  private ByteWriter lacking = new ByteWriter();

  private Request request;
  private boolean sketchFailed;

  /** The keys of the peer's payees that are unknown here, until their names have been added. */
  private long @Nullable [] missing;

  /** {@code own} is this bank's greeting, and {@code payer} and {@code wanted} are the peer's. */
  PayeeSide(
      Slice slice,
      Greeting own,
      int peer,
      Greeting payer,
      Tally wanted,
      Unknown unknown,
      Census census) {
    this.slice = slice;
    this.own = own;
    this.peer = peer;
    this.payer = payer;
    this.wanted = wanted;
    this.unknown = unknown;
    this.census = census;
    Arrays.stream(slice.paidBy(peer)).forEach(known::set);
    Tally guessed = tally();
    request =
        guessed.matches(wanted)
            ? new Request.Done()
            : Remedies.any(wanted.size(), wanted.distance(guessed), slice.size(), list());
    census.offered(wanted.size());
    count();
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

  /** Takes the reply to {@link #request}. Call {@link #settle} once the slice's all have. */
  void hear(byte[] reply) {
    if (request instanceof Request.ForSketch shape) {
      apply(Sketch.decode(reply, shape), shape);
    } else if (request instanceof Request.ForNames) {
      NameList.decode(reply).forEach(name -> unknown.learn(Tokens.of(hash(name)), name));
    } else if (request instanceof Request.ForList(int bits)
        && new ByteReader(reply).readString().equals(TokenList.FORMAT)) {
      apply(TokenList.decode(reply, bits), bits);
    } else {
      known.clear();
      lacking = new ByteWriter();
      NameList.decode(reply).forEach(this::add);
      if (!tally().matches(wanted)) {
        throw new FormatException("the ids from bank " + peer + " do not match their digest");
      }
      request = new Request.Done();
    }
    count();
  }

  /** A guess counts once it has matched, or has been mended but for the names that are missing. */
  private void count() {
    if (request instanceof Request.Done || missing != null) census.add(known);
    if (missing != null) Arrays.stream(missing).forEach(census::add);
  }

  /** Asks for the names that are missing, or takes them from whichever peer has sent them. */
  void settle() {
    if (missing == null) return;
    List<byte[]> names = unknown.names(missing);
    if (names.size() < missing.length && !(request instanceof Request.ForNames)) {
      request = unknown.ask(missing);
      return;
    }
    missing = null;
    names.forEach(this::add);
    request = tally().matches(wanted) ? new Request.Done() : new Request.ForAllNames();
  }

  /** Once done, sets the peer's bit for each account that it pays, known or lacking. */
  void mark(long[] payers, Map<ByteBuffer, Long> payersOfLacking) {
    known.stream().forEach(account -> payers[account] |= 1L << peer);
    Names names = lackingNames();
    for (int name = 0; name < names.size(); name++) {
      payersOfLacking.merge(ByteBuffer.wrap(names.get(name)), 1L << peer, (a, b) -> a | b);
    }
  }

  private void apply(Sketch sketch, Request.ForSketch shape) {
    long[] tokens = Tokens.of(slice);
    if (shape.filterBits() > 0) {
      known.clear();
      Arrays.stream(Tokens.withPrefixIn(tokens, sketch.prefixes(), shape.filterBits()))
          .forEach(known::set);
    }
    known.stream().forEach(account -> sketch.table().toggle(tokens[account]));
    LongSet difference = sketch.table().peelInPlace();
    if (difference == null) {
      // Unless a filter has changed the guess, this is the estimate that has just proved too low.
      double distance = Math.max(wanted.distance(tally()), shape.cells());
      request = sketchFailed ? list() : Remedies.withoutFilter(wanted.size(), distance, list());
      sketchFailed = true;
      return;
    }
    int[] prefixes = Tokens.prefixes(difference.toLongArray(), Request.PREFIX_BITS);
    for (int account : Tokens.withPrefixIn(tokens, prefixes, Request.PREFIX_BITS)) {
      if (difference.remove(DifferenceTable.entry(tokens[account]))) known.flip(account);
    }
    missing = difference.longStream().map(entry -> Unknown.key(entry, unknown.bits())).toArray();
  }

  private void apply(long[] keys, int bits) {
    LongSet unmatched = new LongOpenHashSet(keys);
    long[] tokens = Tokens.of(slice);
    for (int account = 0; account < tokens.length; account++) {
      known.set(account, unmatched.remove(Unknown.key(tokens[account], bits)));
    }
    missing = unmatched.toLongArray();
  }

  private Request list() {
    return new Request.ForList(unknown.bits());
  }

  private long hash(byte[] name) {
    return own.order().hasher().hash(name, 0, name.length);
  }

  private void add(byte[] name) {
    long hash = hash(name);
    if (Names.rangeOf(hash, own.slices()) != slice.number()) {
      throw new FormatException("bank " + peer + " sent an id from another slice");
    }
    int account = slice.find(name, hash);
    if (account < 0) {
      lacking.writeBytes(name);
      census.add(Unknown.key(Tokens.of(hash), unknown.bits()));
    } else {
      known.set(account);
    }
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
