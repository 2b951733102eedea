package org.crosscut.hub.groups;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Partition;
import org.crosscut.hub.groups.Findings.Found;
import org.crosscut.protocol.groups.Glimpse;
import org.crosscut.protocol.groups.GroupList;
import org.crosscut.protocol.groups.ListedGroup;
import org.crosscut.protocol.groups.LotPage;
import org.crosscut.protocol.groups.Lots;
import org.crosscut.protocol.groups.Preface;
import org.jspecify.annotations.Nullable;

/**
 * Groups one lot, or the commons. The same stripes always give the same bytes.
 *
 * <p>The commons come first, if there are several lots. Those of their groups that keep enough
 * stand, and the lots then leave those accounts out. Each result is a {@link Bundle}:
 *
 * <pre>
 * Lot     = Summary LotPage{banks}
 * Commons = Summary Taken{lots}
 * Summary = groups:varint pageBytes:varint GroupList     its own numbers, from 0
 * Taken   = groups:varint (id:varint group:varint glimpse:u8)*
 * </pre>
 *
 * @param lot the number of lots, for the commons
 */
record Piecework(Sample.Head head, int lot) {
  /** Of its result's name. */
  static final String PREFIX = "lot-";

  /** What a group of the commons must keep. It has not seen its accounts' other partners. */
  private static final double LEAST_KEPT_IN_COMMONS = 0.5;

  /** A lot may fill so many times its share of the list. */
  private static final int SHARES_OF_THE_LIST = 3;

  record Summary(int groups, long pageBytes, GroupList best) {
    byte[] encode() {
      return best.write(new ByteWriter().writeVarInt(groups).writeVarLong(pageBytes)).toArray();
    }

    static Summary decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Summary(in.readVarInt(), in.readVarLong(), GroupList.read(in));
    }
  }

  String file() {
    return file(lot);
  }

  static String file(int lot) {
    return PREFIX + lot;
  }

  boolean isCommons() {
    return lot == head.lots().count();
  }

  /** Null if there is only one lot. */
  static @Nullable Piecework commons(Sample.Head head) {
    return head.lots().count() == 1 ? null : new Piecework(head, head.lots().count());
  }

  /**
   * @param rows its part of each stripe, in order
   * @param taken its part of the commons' result, if there is one
   */
  List<byte[]> run(List<byte[]> rows, byte[] taken) {
    Partition banks = new Partition(head.bankStarts());
    return isCommons()
        ? groupCommons(new Lot(rows, banks, _ -> 0, _ -> false))
        : group(rows, banks, taken);
  }

  private List<byte[]> groupCommons(Lot commons) {
    List<Found> found =
        find(commons).stream()
            .filter(each -> each.seen().kept >= LEAST_KEPT_IN_COMMONS && each.seen().clusters > 1)
            .toList();
    List<ByteWriter> taken =
        Stream.generate(() -> new ByteWriter().writeVarInt(found.size())).limit(lot).toList();
    for (int number = 0; number < found.size(); number++) {
      for (int v : found.get(number).seen().members) {
        ByteWriter out = taken.get(head.lots().lotOf(commons.cluster[v]));
        out.writeVarInt(commons.id[v])
            .writeVarInt(number)
            .writeByte(glimpse(found.get(number)) & 0xff);
      }
    }
    return summed(found, 0, taken.stream().map(ByteWriter::toArray).toList());
  }

  private List<byte[]> group(List<byte[]> rows, Partition banks, byte[] taken) {
    Lots lots = head.lots();
    ByteReader in = new ByteReader(taken);
    int spanning = taken.length == 0 ? 0 : in.readVarInt();
    byte[] glimpse = new byte[spanning];
    Int2IntMap groupOfId = new Int2IntOpenHashMap();
    groupOfId.defaultReturnValue(LotPage.NONE);
    while (in.remaining() > 0) {
      int id = in.readVarInt();
      int number = in.readVarInt();
      groupOfId.put(id, number);
      glimpse[number] = (byte) in.readByte();
    }
    Lot own = new Lot(rows, banks, lots::placeOf, groupOfId::containsKey);
    List<Found> found =
        find(own).stream()
            .sorted(Comparator.comparingInt(each -> lots.placeOf(each.seen().cluster)))
            .toList();
    int[] group = Arrays.stream(own.id).map(groupOfId).toArray();
    int[] firsts = new int[lots.sectionsIn(lot) + 1];
    firsts[0] = spanning;
    glimpse = Arrays.copyOf(glimpse, spanning + found.size());
    for (int i = 0; i < found.size(); i++) {
      firsts[lots.placeOf(found.get(i).seen().cluster) + 1]++;
      glimpse[spanning + i] = glimpse(found.get(i));
      for (int v : found.get(i).seen().members) group[v] = spanning + i;
    }
    Arrays.parallelPrefix(firsts, Integer::sum);
    List<byte[]> pages = pages(own, banks.ranks(), group, firsts, glimpse);
    return summed(found, pages.stream().mapToLong(page -> page.length).sum(), pages);
  }

  private List<byte[]> pages(Lot own, int banks, int[] group, int[] firsts, byte[] glimpse) {
    int[][] ends = new int[banks][firsts.length - 1];
    List<IntArrayList> groups = Stream.generate(IntArrayList::new).limit(banks).toList();
    for (int v = 0; v < own.size(); v++) {
      ends[own.bank[v]][head.lots().placeOf(own.cluster[v])]++;
      groups.get(own.bank[v]).add(group[v]);
    }
    List<byte[]> pages = new ArrayList<>();
    for (int bank = 0; bank < banks; bank++) {
      Arrays.parallelPrefix(ends[bank], Integer::sum);
      pages.add(new LotPage(firsts, ends[bank], groups.get(bank).toIntArray(), glimpse).encode());
    }
    return pages;
  }

  private List<Found> find(Lot own) {
    int places = GroupList.places(head.accounts());
    double share = isCommons() ? places : (double) places * own.size() / head.accounts();
    return Findings.in(own, (int) Math.min(places, Math.ceil(SHARES_OF_THE_LIST * share)));
  }

  private static byte glimpse(Found group) {
    return Glimpse.of(group.seen().members.length, group.seen().kept);
  }

  private static List<byte[]> summed(List<Found> found, long pageBytes, List<byte[]> rest) {
    List<ListedGroup> scored = new ArrayList<>();
    for (int number = 0; number < found.size(); number++) {
      Found each = found.get(number);
      if (each.score() > 0) scored.add(each.seen().listed(number, each.score()));
    }
    byte[] summary =
        new Summary(found.size(), pageBytes, GroupList.ofBest(scored, scored.size())).encode();
    return Stream.concat(Stream.of(summary), rest.stream()).toList();
  }

  /** All of a clustering's, with any commons first. */
  static List<Piecework> all(Sample.Head head) {
    return Stream.concat(
            Stream.ofNullable(commons(head)),
            IntStream.range(0, head.lots().count()).mapToObj(lot -> new Piecework(head, lot)))
        .toList();
  }

  /** Numbers all groups, and lists the best. The summaries are those of {@link #all}. */
  static Preface join(Sample.Head head, List<Summary> summaries) {
    int[] firsts = new int[summaries.size() + 1];
    List<ListedGroup> best = new ArrayList<>();
    for (int i = 0; i < summaries.size(); i++) {
      int first = firsts[i];
      summaries.get(i).best.forEach(group -> best.add(group.numbered(first + group.number())));
      firsts[i + 1] = first + summaries.get(i).groups;
    }
    return new Preface(
        head.lots().k(),
        Arrays.copyOfRange(firsts, summaries.size() - head.lots().count(), firsts.length),
        GroupList.ofBest(best, GroupList.places(head.accounts())));
  }
}
