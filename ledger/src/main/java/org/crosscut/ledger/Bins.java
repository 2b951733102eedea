package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.Decimal;

/**
 * The table of bins. Every saved row lies in the bin of its booking day and its {@link Epoch}. Bins
 * are numbered as they are made, and keep their numbers for ever. Bins that are <em>folded</em>
 * have their sums kept as one, and from then on leave the window together. In a checkpoint:
 *
 * <pre>
 * Bins = count:varint Bin{count}
 * Bin  = day:zigzag epoch:varint foldedInto:zigzag erased:u8 transfers:zigzag amount:Decimal
 * </pre>
 */
public final class Bins {
  /** In place of a booking day, which is otherwise a number of days since 1970. */
  public static final int UNDATED = Integer.MIN_VALUE;

  /** A cut reads a dated bin under its day plus this, and any other under 0. */
  private static final int DAY_OFFSET = 1 << 30;

  private static final int NOT_FOLDED = -1;

  /** One row of the table. Its transfers and amount are those of its owned rows. */
  static final class Bin {
    final int number;
    final int day;
    final int epoch;
    boolean erased;
    long transfers;
    BigDecimal amount = BigDecimal.ZERO;
    private int foldedInto = NOT_FOLDED;

    private Bin(int number, int day, int epoch) {
      this.number = number;
      this.day = day;
      this.epoch = epoch;
    }

    boolean isDated() {
      return day != UNDATED;
    }

    boolean isFolded() {
      return foldedInto != NOT_FOLDED;
    }

    /** The bin that its sums are kept in. */
    private int keeper() {
      return foldedInto == NOT_FOLDED ? number : foldedInto;
    }
  }

  private final List<Bin> bins = new ArrayList<>();
  private final Int2IntMap newestOfDay = new Int2IntOpenHashMap();

  Bins() {}

  int size() {
    return bins.size();
  }

  Bin get(int number) {
    return bins.get(number);
  }

  /** The bin for new rows of a day, in the newest epoch. */
  Bin open(int day, int epoch) {
    if (day != UNDATED && Math.abs(day) >= DAY_OFFSET) {
      throw new IllegalArgumentException("a booking day is within 2^30 days of 1970, got " + day);
    }
    int newest = newestOfDay.getOrDefault(day, -1);
    return newest >= 0 && get(newest).epoch == epoch && !get(newest).erased
        ? get(newest)
        : add(day, epoch);
  }

  /** The bins that are not erased, in order. */
  List<Bin> kept() {
    return bins.stream().filter(bin -> !bin.erased).toList();
  }

  /** The same, with those that are folded together in one list. */
  Collection<List<Bin>> groups() {
    Map<Integer, List<Bin>> groups = new LinkedHashMap<>();
    kept().forEach(bin -> groups.computeIfAbsent(bin.keeper(), _ -> new ArrayList<>()).add(bin));
    return groups.values();
  }

  /** Folds some of the dated bins, or of the undated ones, with those that were folded before. */
  void fold(boolean dated, Predicate<Bin> isDue) {
    List<Bin> folded =
        kept().stream()
            .filter(bin -> bin.isDated() == dated)
            .filter(bin -> bin.foldedInto != NOT_FOLDED || isDue.test(bin))
            .toList();
    // A bin that has begun to keep others' sums goes on doing so.
    int keeper =
        folded.stream()
            .filter(bin -> bin.foldedInto != NOT_FOLDED)
            .findFirst()
            .or(() -> folded.stream().findFirst())
            .map(Bin::keeper)
            .orElse(NOT_FOLDED);
    folded.forEach(bin -> bin.foldedInto = keeper);
  }

  /** How merges are to store them. */
  BinMap storage() {
    return BinMap.of(size(), number -> get(number).erased ? BinMap.LEFT_OUT : get(number).keeper());
  }

  /** How a cut reads them: see {@link #dayOf}. */
  BinMap view(Predicate<Bin> isVisible) {
    return BinMap.of(
        size(),
        number -> {
          Bin bin = get(number);
          if (bin.erased || !isVisible.test(bin)) {
            return BinMap.LEFT_OUT;
          }
          return bin.isDated() && bin.foldedInto == NOT_FOLDED ? bin.day + DAY_OFFSET : 0;
        });
  }

  /** The day for a number of a {@link #view}. Folded bins have none. */
  static int dayOf(int number) {
    return number == 0 ? UNDATED : number - DAY_OFFSET;
  }

  void write(ByteWriter out) {
    out.writeVarInt(size());
    for (Bin bin : bins) {
      out.writeSignedVarLong(bin.day).writeVarInt(bin.epoch).writeSignedVarLong(bin.foldedInto);
      Decimal.writeValue(
          out.writeBoolean(bin.erased).writeSignedVarLong(bin.transfers), bin.amount);
    }
  }

  /** Fills a new table from a checkpoint. */
  void read(ByteReader in) {
    for (int left = in.readVarInt(); left > 0; left--) {
      Bin bin = add((int) in.readSignedVarLong(), in.readVarInt());
      bin.foldedInto = (int) in.readSignedVarLong();
      bin.erased = in.readBoolean();
      bin.transfers = in.readSignedVarLong();
      bin.amount = Decimal.readValue(in);
    }
  }

  private Bin add(int day, int epoch) {
    newestOfDay.put(day, size());
    bins.add(new Bin(size(), day, epoch));
    return bins.getLast();
  }
}
