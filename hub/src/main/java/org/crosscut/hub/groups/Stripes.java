package org.crosscut.hub.groups;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.protocol.groups.Lots;

/**
 * Cuts a rank's rows into {@link Bundle}s with a part for each lot, which has the lot's accounts
 * and the edges between them. One more part, the <em>commons</em>, repeats the accounts whose money
 * most leaves their cluster. An edge is in just one of its two rows.
 *
 * <pre>
 * Part = Row*
 * Row  = gap:varint cluster:varint total:varint count:varint Edge{count}
 * Edge = gap:zigzag (drop:way:2):varint
 * </pre>
 *
 * <p>Gaps are between ids, and a row's first edge counts from its own. {@code total} is the high
 * half of a float, and an edge's weight is {@code drop} steps below that.
 */
final class Stripes {
  /** A group has no use for an account with more neighbours. */
  static final int LONGEST_ROW = 4096;

  private static final int ENTRIES_A_STRIPE = 1 << 21;
  private static final int ROWS_A_STRIPE = 1 << 18;
  private static final int ROWS_AT_ONCE = 64;

  /** The share of money that must leave the cluster. One of a chain's two payments has more. */
  private static final float LEAST_TORN = 0.3f;

  /** The commons hold about so many lots' accounts at most. They have few edges. */
  private static final int LOTS_IN_COMMONS = 4;

  /** The vertices from {@code first} to before {@code end}. */
  record Span(int first, int end) {
    private static final String PREFIX = "rows-";

    String file() {
      return PREFIX + first + "-" + end;
    }

    static Stream<Span> of(String file) {
      if (!file.startsWith(PREFIX)) return Stream.empty();
      String[] words = file.split("-");
      return Stream.of(new Span(Integer.parseInt(words[1]), Integer.parseInt(words[2])));
    }
  }

  private record Torn(int vertex, float share) {}

  private final Sample sample;
  private final Graph graph;
  private final Lots lots;
  private final int[] lotOfLabel;

  Stripes(Sample sample) {
    this.sample = sample;
    this.graph = sample.graph();
    this.lots = sample.head().lots();
    this.lotOfLabel = Arrays.stream(sample.ids()).map(lots::lotOf).toArray();
  }

  static int code(float total) {
    return Float.floatToRawIntBits(Math.min(total, Float.MAX_VALUE / 2)) + (1 << 15) >>> Short.SIZE;
  }

  static float total(int code) {
    return Float.intBitsToFloat(code << Short.SIZE);
  }

  void write(BiConsumer<String, byte[]> store) {
    List<Span> spans = new ArrayList<>();
    long entries = 0;
    for (int v = 0, first = 0; v < graph.owned(); v++) {
      entries += graph.length(v);
      if (entries >= ENTRIES_A_STRIPE || v + 1 - first == ROWS_A_STRIPE || v + 1 == graph.owned()) {
        spans.add(new Span(graph.first() + first, graph.first() + v + 1));
        first = v + 1;
        entries = 0;
      }
    }
    var _ =
        Parallel.mapWithWaits(
            spans.size(),
            i -> {
              store.accept(spans.get(i).file(), new Stripe().write(spans.get(i)));
              return i;
            });
  }

  private final class Stripe {
    private final ByteWriter[] parts =
        Stream.generate(ByteWriter::new).limit(lots.count() + 1L).toArray(ByteWriter[]::new);
    private final int[] lastId = new int[parts.length];
    private final List<Torn> torn = new ArrayList<>();
    private final Rows rows = graph.rows();
    private final int[] chosen = new int[LONGEST_ROW];
    private int[] labelOfEntry = new int[0];

    byte[] write(Span span) {
      int end = span.end - graph.first();
      for (int from = span.first - graph.first(); from < end; from += ROWS_AT_ONCE) {
        add(from, Math.min(end, from + ROWS_AT_ONCE));
      }
      torn.stream()
          .sorted(Comparator.comparingDouble(each -> -each.share))
          .limit(Math.ceilDiv(LOTS_IN_COMMONS * (span.end - span.first), lots.count()))
          .mapToInt(Torn::vertex)
          .sorted()
          .forEach(this::addToCommons);
      return Bundle.of(Arrays.stream(parts).map(ByteWriter::toArray).toList());
    }

    private ByteWriter begin(int part, int id) {
      parts[part].writeVarInt(id - lastId[part]);
      lastId[part] = id;
      return parts[part];
    }

    private void addToCommons(int v) {
      rows.read(v, v + 1);
      float total = 0;
      for (int e = 0; e < rows.size(); e++) total += rows.weight()[e];
      write(
          v,
          total,
          choose(v, 0, rows.size(), -1),
          rows.paid(),
          begin(lots.count(), graph.first() + v));
    }

    private void add(int from, int to) {
      rows.read(from, to);
      int[] target = rows.target();
      int[] label = sample.label();
      labelOfEntry = IntArrays.grow(labelOfEntry, rows.size(), 0);
      // A short loop lets the cache's misses overlap.
      for (int e = 0; e < rows.size(); e++) labelOfEntry[e] = label[target[e]];
      float[] received = rows.paid();
      for (int v = from; v < to; v++)
        add(v, rows.start()[v - from], rows.start()[v - from + 1], received);
    }

    private void add(int v, int from, int to, float[] received) {
      int label = sample.label()[v];
      int lot = lotOfLabel[label];
      float[] weight = rows.weight();
      int end = to - from > LONGEST_ROW ? from : to;
      float total = 0;
      float leaving = 0;
      for (int e = from; e < end; e++) {
        total += weight[e];
        leaving += labelOfEntry[e] == label ? 0 : weight[e];
      }
      write(v, total, choose(v, from, end, lot), received, begin(lot, graph.first() + v));
      if (lots.count() > 1 && leaving > LEAST_TORN * total) torn.add(new Torn(v, leaving / total));
    }

    /** The entries that this row carries, to one lot or to any. Both ends decide alike. */
    private int choose(int v, int from, int to, int lot) {
      int[] target = rows.target();
      float[] weight = rows.weight();
      int count = 0;
      for (int e = from; e < to; e++) {
        // By order alone, the first rank would have twice its share of the work.
        boolean isTurned = (Float.floatToRawIntBits(weight[e]) & 1 << 23) != 0;
        chosen[count] = e;
        boolean isWanted = (lot < 0 || lotOfLabel[labelOfEntry[e]] == lot) & weight[e] > 0;
        count += isWanted & graph.precedes(v, target[e]) != isTurned ? 1 : 0;
      }
      return count;
    }

    private void write(int v, float total, int count, float[] received, ByteWriter out) {
      int code = code(total);
      out.writeVarInt(sample.ids()[sample.label()[v]]).writeVarInt(code);
      out.writeVarInt(code == 0 ? 0 : count);
      if (code == 0) return;
      int totalStep = WeightCode.step(total(code));
      int[] target = rows.target();
      float[] weight = rows.weight();
      for (int i = 0, last = graph.first() + v; i < count; i++) {
        int e = chosen[i];
        int id = graph.globalId(target[e]);
        int way =
            received[e] > 0.75f * weight[e]
                ? Lot.IN
                : received[e] < 0.25f * weight[e] ? Lot.OUT : Lot.BOTH;
        int drop = Math.max(0, totalStep - WeightCode.step(weight[e]));
        out.writeSignedVarLong(id - last).writeVarInt(drop << 2 | way);
        last = id;
      }
    }
  }
}
