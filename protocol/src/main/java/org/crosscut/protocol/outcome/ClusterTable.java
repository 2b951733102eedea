package org.crosscut.protocol.outcome;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.Room;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.LogScale;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * The clusters, then the islands, by id. Held in flat arrays, as there may be millions of islands;
 * a {@link Cluster} is made when it is asked for.
 *
 * <pre>
 * Table = banks size entries Row{size}                            entropy-coded symbols
 * Row   = members (bankGap accounts){members} volume:amount cut:amount
 * </pre>
 *
 * <p>A bank's sums are off by at most 0.37%, and this format rounds their totals by 0.07% more, so
 * a conductance, the ratio of two of them, is within 0.9% of the snapshot's. A bank's sum of one
 * pair is off by up to 9.1%.
 */
public final class ClusterTable extends AbstractList<Cluster> {
  static final LogScale SCALE = new LogScale(512);
  private static final int SIZES = 0;
  private static final int MEMBERS = 1;
  private static final int BANK_GAP = 2;
  private static final int ACCOUNTS = 3;
  private static final int VOLUME = 4;
  private static final int CUT = 6;

  /** The first context that this class leaves to others. */
  static final int CONTEXTS = CUT + 2;

  private final int banks;

  /** Cluster c has {@code accounts[i]} accounts at {@code bank[i]}, for i from {@code start[c]}. */
  private final int[] start;

  private final int[] bank;
  private final int[] accounts;
  private final double[] volume;
  private final double[] cut;
  private final int largest;
  private final double volumeOfOthers;

  private ClusterTable(
      int banks, int[] start, int[] bank, int[] accounts, double[] volume, double[] cut) {
    this.banks = banks;
    this.start = start;
    this.bank = bank;
    this.accounts = accounts;
    this.volume = volume;
    this.cut = cut;
    int most = 0;
    for (int c = 0; c < volume.length; c++) {
      most = volume[c] > volume[most] ? c : most;
    }
    // Summed apart: the total minus a cluster that holds nearly all of it would be rounding noise.
    double others = 0;
    for (int c = 0; c < volume.length; c++) {
      others += c == most ? 0 : volume[c];
    }
    this.largest = most;
    this.volumeOfOthers = others;
  }

  /** Adds up the banks' sums, given in bank order, for {@code size} clusters and islands. */
  public static ClusterTable of(int size, List<ClusterSums> sums) {
    int[] start = new int[size + 1];
    double[] volume = new double[size];
    double[] cut = new double[size];
    for (ClusterSums part : sums) {
      for (int i = 0; i < part.clusters().length; i++) {
        int c = part.clusters()[i];
        start[c + 1] += part.accounts()[i] > 0 ? 1 : 0;
        volume[c] += 2 * part.inside()[i] + part.cut()[i];
        cut[c] += part.cut()[i];
      }
    }
    Arrays.parallelPrefix(start, Integer::sum);
    int[] next = start.clone();
    int[] bank = new int[start[size]];
    int[] accounts = new int[start[size]];
    for (int b = 0; b < sums.size(); b++) {
      ClusterSums part = sums.get(b);
      for (int i = 0; i < part.clusters().length; i++) {
        if (part.accounts()[i] > 0) {
          int entry = next[part.clusters()[i]]++;
          bank[entry] = b;
          accounts[entry] = part.accounts()[i];
        }
      }
    }
    return new ClusterTable(sums.size(), start, bank, accounts, volume, cut);
  }

  /** Of all clusters and islands, by id. */
  public static double[] conductances(double[] volume, double[] cut) {
    return new ClusterTable(0, new int[volume.length + 1], new int[0], new int[0], volume, cut)
        .stream().mapToDouble(Cluster::conductance).toArray();
  }

  @Override
  public int size() {
    return volume.length;
  }

  @Override
  public Cluster get(int id) {
    Long[] byBank = new Long[banks];
    Arrays.fill(byBank, 0L);
    for (int entry = start[id]; entry < start[id + 1]; entry++) {
      byBank[bank[entry]] = (long) accounts[entry];
    }
    // Only the cluster of the largest volume can hold more than half of all.
    double smaller = id == largest ? Math.min(volume[id], volumeOfOthers) : volume[id];
    double conductance = smaller > 0 ? Math.min(1, cut[id] / smaller) : 0;
    return new Cluster(id, List.of(byBank), volume[id], cut[id], conductance);
  }

  /** The number of accounts in all clusters and islands. */
  public long vertices() {
    return Arrays.stream(accounts).asLongStream().sum();
  }

  /** Of all clusters and islands. */
  double volume() {
    return (size() == 0 ? 0 : volume[largest]) + volumeOfOthers;
  }

  /** With its banks in the places that they have now, and those that have left after all others. */
  ClusterTable among(List<String> banksThen, List<String> banksNow) {
    List<String> all = Stream.concat(banksNow.stream(), banksThen.stream()).distinct().toList();
    int[] place = banksThen.stream().mapToInt(all::indexOf).toArray();
    int[] moved = Arrays.stream(bank).map(then -> place[then]).toArray();
    return new ClusterTable(all.size(), start, moved, accounts, volume, cut);
  }

  int banks() {
    return banks;
  }

  void write(SymbolWriter out) {
    out.put(SIZES, banks);
    out.put(SIZES, size());
    out.put(SIZES, bank.length);
    for (int c = 0; c < size(); c++) {
      out.put(MEMBERS, start[c + 1] - start[c]);
      for (int entry = start[c], next = 0; entry < start[c + 1]; next = bank[entry++] + 1) {
        out.put(BANK_GAP, bank[entry] - next);
        out.put(ACCOUNTS, accounts[entry]);
      }
      SCALE.put(out, VOLUME, volume[c]);
      SCALE.put(out, CUT, cut[c]);
    }
  }

  static ClusterTable read(SymbolReader in) {
    int banks = in.get(SIZES);
    int size = in.getCount(SIZES);
    int entries = in.getCount(SIZES);
    long bytes = 2L * Integer.BYTES * entries + (Integer.BYTES + 2L * Double.BYTES) * size;
    return Room.make(bytes, () -> read(in, banks, size, entries));
  }

  private static ClusterTable read(SymbolReader in, int banks, int size, int entries) {
    int[] bank = new int[entries];
    int[] accounts = new int[bank.length];
    int[] start = new int[size + 1];
    double[] volume = new double[size];
    double[] cut = new double[size];
    for (int c = 0; c < size; c++) {
      start[c + 1] = start[c] + in.getBelow(MEMBERS, bank.length - start[c] + 1L);
      for (int entry = start[c], next = 0; entry < start[c + 1]; next = bank[entry++] + 1) {
        bank[entry] = next + in.getBelow(BANK_GAP, banks - next);
        accounts[entry] = in.get(ACCOUNTS);
      }
      volume[c] = SCALE.get(in, VOLUME);
      cut[c] = SCALE.get(in, CUT);
    }
    return new ClusterTable(banks, start, bank, accounts, volume, cut);
  }
}
