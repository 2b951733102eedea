package org.crosscut.protocol.groups;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * What every bank gets first. Groups are numbered from 0: those that span lots, and then lot by
 * lot.
 *
 * <pre>
 * Preface = Envelope("groups.preface", 1, k:varint firsts:ints list:bytes)
 * </pre>
 *
 * @param firsts each lot's first number, and then the number of groups
 */
@SuppressWarnings("ArrayRecordComponent")
public record Preface(int k, int[] firsts, GroupList list) {
  private static final String FORMAT = "groups.preface";

  public Lots lots() {
    return new Lots(k, firsts.length - 1);
  }

  public int groups() {
    return firsts[firsts.length - 1];
  }

  /**
   * Replaces each of a bank's rows' sections by its group, or {@link LotPage#NONE}.
   *
   * @param pages by lot, the bank's
   * @return by group, the {@link Glimpse} of those that the bank has
   */
  public byte[] assign(int[] byRow, IntFunction<byte[]> pages) {
    int[] rows = new int[lots().sections()];
    for (int section : byRow) rows[section]++;
    int[][] groups = new int[rows.length][];
    byte[] glimpse = new byte[groups()];
    Parallel.forEach(lots().count(), lot -> readPage(lot, pages.apply(lot), rows, groups, glimpse));
    int[] next = new int[rows.length];
    for (int row = 0; row < byRow.length; row++)
      byRow[row] = groups[byRow[row]][next[byRow[row]]++];
    return glimpse;
  }

  /** {@code rows} and {@code groups} are by section. */
  private void readPage(int lot, byte[] sealed, int[] rows, int[][] groups, byte[] glimpse) {
    int step = lots().count();
    int[] own =
        IntStream.range(0, lots().sectionsIn(lot)).map(place -> rows[lot + place * step]).toArray();
    LotPage page = LotPage.decode(sealed, own);
    int[] group = page.group();
    int spanning = firsts[0];
    for (int i = 0; i < group.length; i++) {
      int told = group[i];
      if (told == LotPage.NONE) continue;
      if (told >= spanning) group[i] += firsts[lot] - spanning;
      glimpse[group[i]] = page.glimpse()[told];
    }
    for (int place = 0; place < own.length; place++) {
      groups[lot + place * step] =
          Arrays.copyOfRange(group, page.ends()[place] - own[place], page.ends()[place]);
    }
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeVarInt(k).writeInts(firsts);
    return Envelope.seal(FORMAT, 1, list.write(out).toArray());
  }

  public static Preface decode(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, 1, sealed);
    return new Preface(in.readVarInt(), in.readInts(), GroupList.read(in));
  }
}
