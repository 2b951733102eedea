package org.crosscut.ledger.store;

import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Says under which number each bin's sums are read, or that they are left out. Sums of one key that
 * get the same number are added up. A bin that is newer than the map keeps its own.
 *
 * <pre>
 * BinMap = bins:varint (repeats:varint change:zigzag)*       until all bins have a number
 * </pre>
 */
public final class BinMap {
  public static final int LEFT_OUT = -1;

  /** Changes nothing. */
  public static final BinMap NONE = new BinMap(new int[0]);

  private final int[] numbers;

  private BinMap(int[] numbers) {
    this.numbers = numbers;
  }

  public static BinMap of(int bins, IntUnaryOperator numberOf) {
    return new BinMap(IntStream.range(0, bins).map(numberOf).toArray());
  }

  int numberOf(int bin) {
    return bin < numbers.length ? numbers[bin] : bin;
  }

  /** Of the bins that it knows, those that are not left out. */
  public BitSet seen() {
    BitSet seen = new BitSet();
    for (int bin = 0; bin < numbers.length; bin++) seen.set(bin, numbers[bin] != LEFT_OUT);
    return seen;
  }

  BitSet numbersOf(BitSet bins) {
    BitSet mapped = new BitSet();
    bins.stream().map(this::numberOf).filter(number -> number != LEFT_OUT).forEach(mapped::set);
    return mapped;
  }

  boolean leavesOutAny(BitSet bins) {
    return bins.stream().anyMatch(bin -> numberOf(bin) == LEFT_OUT);
  }

  boolean leavesOutAll(BitSet bins) {
    return bins.stream().allMatch(bin -> numberOf(bin) == LEFT_OUT);
  }

  public ByteWriter write(ByteWriter out) {
    out.writeVarInt(numbers.length);
    for (int first = 0, end = 0; first < numbers.length; first = end) {
      while (end < numbers.length && numbers[end] == numbers[first]) {
        end++;
      }
      long before = first == 0 ? 0 : numbers[first - 1];
      out.writeVarInt(end - first).writeSignedVarLong(numbers[first] - before);
    }
    return out;
  }

  public static BinMap read(ByteReader in) {
    int[] numbers = new int[in.readVarInt()];
    for (int bin = 0, number = 0; bin < numbers.length; ) {
      int end = bin + in.readVarInt();
      number += (int) in.readSignedVarLong();
      while (bin < end) {
        numbers[bin++] = number;
      }
    }
    return new BinMap(numbers);
  }
}
