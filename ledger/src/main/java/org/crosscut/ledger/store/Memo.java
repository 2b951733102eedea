package org.crosscut.ledger.store;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.Packed;

/**
 * Remembers the numbers that {@link Lookup}s have found since one sweep, so that finding one again
 * reads one line of memory, and not four or five. It lies outside the heap, may forget anything,
 * and any thread may use it with no lock.
 *
 * <pre>
 * Line  = Entry{4}
 * Entry = head:u64 (head xor rest):u64        so one that two threads have torn matches nothing
 * head  = print:32 numberPlusOne:32           bits; rest is the print's other 64
 * </pre>
 *
 * <p>A record is known by a <em>print</em> of 96 bits: three pair-multiply-shift hashes, which are
 * strongly universal, under keys that never leave the process. So whatever the records are, among a
 * hundred million a new one is taken for another once in 10^20 times.
 */
final class Memo implements AutoCloseable {
  static final int ENTRY_BYTES = 16;
  static final int LINE_BYTES = 64;

  private static final int HASHES = 3;
  private static final long HALF = 0xffffffffL;

  /** Gives the numbers of the first so many records with these ranges, or -1. */
  interface Finder {
    int[] find(int[] ranges, int count);
  }

  final Holes holes;

  private final Arena arena;
  private final MemorySegment lines;
  private final long[] lengthKeys = keys(HASHES * (Page.MOST_RECORD_BYTES + 1));
  private final long[] wordKeys = keys(2 * HASHES * (Page.MOST_RECORD_BYTES / Long.BYTES + 1));

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private static long touched;

  @SuppressWarnings("MustBeClosedChecker") // It is closed with this.
  Memo(long bytes, Holes holes) {
    this.holes = holes;
    arena = Arena.ofShared();
    lines = arena.allocate(Math.max(1, bytes / LINE_BYTES) * LINE_BYTES, LINE_BYTES);
  }

  long bytes() {
    return lines.byteSize();
  }

  /** Each record's number within the extent, or -1. The finder must never give a wrong one. */
  int[] find(byte[] source, int[] ranges, int count, Extent among, Finder finder) {
    long[] heads = new long[count];
    long[] rests = new long[count];
    long[] places = new long[count];
    for (int i = 0; i < count; i++) {
      print(source, ranges[2 * i], ranges[2 * i + 1], heads, rests, i);
      long line = Math.unsignedMultiplyHigh(Hashing.mix(0, rests[i]), bytes() / LINE_BYTES);
      places[i] = line * LINE_BYTES;
    }
    touch(places);
    int[] numbers = new int[count];
    int[] missed = new int[count];
    int[] missedRanges = new int[2 * count];
    int misses = 0;
    for (int i = 0; i < count; i++) {
      numbers[i] = recall(places[i], heads[i], rests[i]);
      missed[misses] = i;
      missedRanges[2 * misses] = ranges[2 * i];
      missedRanges[2 * misses + 1] = ranges[2 * i + 1];
      misses += among.has(numbers[i]) ? 0 : 1;
    }
    int[] found = finder.find(missedRanges, misses);
    for (int miss = 0; miss < misses; miss++) {
      int i = missed[miss];
      numbers[i] = found[miss];
      if (found[miss] >= 0) remember(places[i], heads[i] | (found[miss] + 1), rests[i]);
    }
    return numbers;
  }

  /** No thread may be using it. */
  @Override
  public void close() {
    arena.close();
  }

  /** The last word overlaps the one before it, which loses nothing, as each length has its keys. */
  private void print(byte[] source, int from, int to, long[] heads, long[] rests, int i) {
    long first = lengthKeys[HASHES * (to - from)];
    long second = lengthKeys[HASHES * (to - from) + 1];
    long third = lengthKeys[HASHES * (to - from) + 2];
    for (int at = from, key = 0; at < to; at += Long.BYTES, key += 2 * HASHES) {
      long word = 0;
      if (to - from >= Long.BYTES) {
        word = (long) Packed.LONGS.get(source, Math.min(at, to - Long.BYTES));
      } else {
        for (int each = from; each < to; each++) word = word << Byte.SIZE | (source[each] & 0xff);
      }
      long low = word & HALF;
      long high = word >>> Integer.SIZE;
      first += (wordKeys[key] + low) * (wordKeys[key + 1] + high);
      second += (wordKeys[key + 2] + low) * (wordKeys[key + 3] + high);
      third += (wordKeys[key + 4] + low) * (wordKeys[key + 5] + high);
    }
    heads[i] = first & ~HALF;
    rests[i] = (second & ~HALF) | third >>> Integer.SIZE;
  }

  private void touch(long[] places) {
    MemorySegment all = lines;
    long sum = 0;
    for (long place : places) sum += all.get(JAVA_LONG_UNALIGNED, place);
    touched = sum;
  }

  /** Where an entry lies is a coin toss, so no branch asks. */
  private int recall(long place, long print, long rest) {
    int numberPlusOne = 0;
    for (int at = 0; at < LINE_BYTES; at += ENTRY_BYTES) {
      long head = word(place + at);
      long difference = ((head ^ print) & ~HALF) | (head ^ rest ^ word(place + at + Long.BYTES));
      numberPlusOne |= (int) (head & ~((difference | -difference) >> (Long.SIZE - 1)));
    }
    return numberPlusOne - 1;
  }

  /** A full line loses its newest account, which is the least likely to be a busy one. */
  private void remember(long place, long head, long rest) {
    long victim = 0;
    for (int at = 0; at < LINE_BYTES; at += ENTRY_BYTES) {
      victim = Math.max(victim, ((word(place + at) - 1) & HALF) * LINE_BYTES + at);
    }
    lines.set(JAVA_LONG_UNALIGNED, place + victim % LINE_BYTES, head);
    lines.set(JAVA_LONG_UNALIGNED, place + victim % LINE_BYTES + Long.BYTES, head ^ rest);
  }

  private long word(long at) {
    return lines.get(JAVA_LONG_UNALIGNED, at);
  }

  private static long[] keys(int count) {
    byte[] bytes = new byte[count * Long.BYTES];
    new SecureRandom().nextBytes(bytes);
    return Packed.longs(bytes);
  }
}
