package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.marks.RowDigest;
import org.crosscut.ledger.rows.Digests;

/** A file as release 0.3 knew it, to find that release's loads at its start or end. */
final class OldFingerprint {
  private static final int DAY_CHARS = "2026-03-01".length();
  private static final Predicate<String> DATE =
      Pattern.compile("\\d{1,4}([-/. ])\\w{1,3}\\1\\d{2,4}|^(19|20)\\d\\d[01]\\d[0-3]\\d")
          .asPredicate();

  /**
   * The digests of a stretch of rows. Sorting it changes only {@code order}.
   *
   * @param transfers the sum of those of the five columns, after any rate
   * @param order of the same, in sequence
   * @param others the sum of those of the other columns' values
   */
  record Sums(long rows, long transfers, long order, long others) {}

  private final InputFile file;
  private final List<String> banks;
  private final RowDigest digest;
  private final Digests digests = new Digests();
  private final LongSet stops = new LongOpenHashSet();
  private final Map<Long, Sums> atStops = new HashMap<>();
  private final LongSet unfinished = new LongOpenHashSet();

  /** By where they start, the orders of the endings that may be a load that was interrupted. */
  private final Long2LongMap endings = new Long2LongOpenHashMap();

  private final List<IntList> days;
  private long rows;
  private long transfers;
  private long order;
  private long others;
  private int dateField = -1;
  private long dateForm;

  /** For a file that will turn out to have so many rows. */
  OldFingerprint(InputFile file, List<String> banks, long fileRows, Collection<OldNote> loads) {
    this.file = file;
    this.banks = banks;
    digest = new RowDigest();
    days = banks.stream().<IntList>map(_ -> new IntArrayList()).toList();
    for (OldNote load : loads) {
      stops.add(load.sums().rows());
      stops.add(fileRows - load.sums().rows());
      if (!load.missing().isEmpty()) {
        unfinished.add(fileRows - load.sums().rows());
      }
    }
  }

  void add(Transfer transfer, String[] otherValues) {
    long row = digest(transfer);
    if (rows == 0) {
      findDate(otherValues);
    }
    if (dateField >= 0) {
      int day = Days.of(otherValues[dateField]);
      if (file.owns(transfer)) {
        days.get(transfer.fromBank()).add(day);
      }
      if (file.mirrors(transfer)) {
        days.get(transfer.toBank()).add(day);
      }
    }
    for (String value : otherValues) {
      if (!value.isEmpty()) {
        byte[] text = value.getBytes(UTF_8);
        others += Hashing.mix(row, digests.of(text, 0, text.length));
      }
    }
    if (unfinished.contains(rows)) {
      endings.put(rows, 0);
    }
    endings
        .long2LongEntrySet()
        .forEach(each -> each.setValue(Hashing.mix(each.getLongValue(), row)));
    transfers += row;
    order = Hashing.mix(order, row);
    if (stops.contains(++rows)) {
      atStops.put(rows, sums());
    }
  }

  long digest(Transfer written) {
    return digest.of(written.asRelease03().ends(banks), written.amount());
  }

  Sums sums() {
    return new Sums(rows, transfers, order, others);
  }

  /** Of as many rows at the start as one of the loads has, which is no more than the file's. */
  Sums opening(long count) {
    return count == 0 ? new Sums(0, 0, 0, 0) : Objects.requireNonNull(atStops.get(count));
  }

  /** The same at the end. Its order is known only for a load that was interrupted. */
  Sums ending(long count) {
    Sums before = opening(rows - count);
    return new Sums(
        count, transfers - before.transfers, endings.get(rows - count), others - before.others);
  }

  /** The further column that it took for the date, or -1. */
  int dateField() {
    return dateField;
  }

  long dateForm() {
    return dateForm;
  }

  /** Of one of a bank's rows, by {@link Days#of}. */
  int day(int bank, int row) {
    return days.get(bank).getInt(row);
  }

  private void findDate(String[] values) {
    dateField =
        IntStream.range(0, values.length)
            .filter(at -> DATE.test(values[at]))
            .findFirst()
            .orElse(-1);
    if (dateField >= 0) {
      String day = values[dateField].substring(0, Math.min(values[dateField].length(), DAY_CHARS));
      dateForm = Hashing.mix(1, day.replaceAll("\\w+", "0").hashCode());
    }
  }
}
