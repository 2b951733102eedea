package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.rows.Digests;
import org.jspecify.annotations.Nullable;

/**
 * Running digests of a file's transfers, whatever their spelling: 20000.00 is 20000, and an IBAN is
 * its canonical form. Banks store them, so they must never change.
 */
final class Fingerprint {
  private static final int DAY_CHARS = "2026-03-01".length();
  private static final Predicate<String> DATE =
      Pattern.compile("\\d{1,4}([-/. ])\\w{1,3}\\1\\d{2,4}|^(19|20)\\d\\d[01]\\d[0-3]\\d")
          .asPredicate();

  /**
   * The digests of a stretch of rows. All but {@code order} are sums over rows, so sorting a file
   * leaves them alone, and those of its last rows are a difference.
   *
   * @param transfers of the five columns
   * @param order of the same, in sequence
   * @param others of the other columns' values; 0 if there are none
   * @param form of those values with all digits alike, and all letters. Another night's dates have
   *     the same form, and dates that a spreadsheet has written anew do not.
   */
  record Sums(long rows, long transfers, long order, long others, long form) {
    /** Those of the rows after the {@code opening}, whose order is unknown. */
    Sums after(Sums opening) {
      return new Sums(
          rows - opening.rows,
          transfers - opening.transfers,
          0,
          others - opening.others,
          form - opening.form);
    }
  }

  private final List<String> banks;
  private final LongSet stops;
  private final Map<Long, Sums> atStops = new HashMap<>();
  private final Digests digests = new Digests();
  private final IntArrayList openings = new IntArrayList();
  private final Days.Tally days = new Days.Tally();
  private long rows;
  private long transfers;
  private long order;
  private long others;
  private long form;
  private long firstRow;
  private long lastRow;
  private long lastOthers;
  private long lastDay;
  private int lastDate;
  private int dateField = -1;
  private long dateForm;

  /** It keeps its sums as they are after each of these numbers of rows. */
  Fingerprint(List<String> banks, Collection<Long> stops) {
    this.banks = banks;
    this.stops = new LongOpenHashSet(stops);
  }

  /** Reads a file for nothing but this. */
  static Fingerprint of(InputFile file, List<String> banks, Collection<Long> stops) {
    Fingerprint quick = new Fingerprint(banks, stops);
    if (file.readIfPlain((_, _, text, from, to, line) -> quick.addLine(text, from, to, line))
        .isPresent()) {
      return quick;
    }
    Fingerprint full = new Fingerprint(banks, stops);
    file.readAsWritten(full::add);
    return full;
  }

  void add(Transfer written, String[] otherValues) {
    Transfer transfer = written.canonical();
    String amount = transfer.amount();
    int first = amount.charAt(0) == '-' ? 1 : 0;
    boolean usual =
        amount.charAt(first) != '0' && amount.indexOf('e') < 0 && amount.indexOf('E') < 0;
    byte[] line =
        String.join(
                ",",
                banks.get(transfer.fromBank()),
                transfer.fromAccount(),
                banks.get(transfer.toBank()),
                transfer.toAccount(),
                usual ? amount : new BigDecimal(amount).toPlainString())
            .getBytes(UTF_8);
    long row = digestOfLine(line, 0, line.length);
    if (rows == 0) {
      findDate(otherValues);
    }
    lastDay = dateField < 0 ? 0 : Hashing.mix(row, dayOf(otherValues[dateField]).hashCode());
    if (dateField >= 0) {
      lastDate = Days.of(otherValues[dateField]);
      days.add(lastDate);
    }
    long othersBefore = others;
    for (String value : otherValues) {
      if (!value.isEmpty()) {
        byte[] text = value.getBytes(UTF_8);
        others += Hashing.mix(row, digests.of(text, 0, text.length));
        for (int at = 0; at < text.length; at++) {
          text[at] = formOf(text[at]);
        }
        form += digests.of(text, 0, text.length);
      }
    }
    lastOthers = others - othersBefore;
    addRow(row);
  }

  private void findDate(String[] values) {
    dateField =
        IntStream.range(0, values.length)
            .filter(at -> DATE.test(values[at]))
            .findFirst()
            .orElse(-1);
    if (dateField >= 0) {
      dateForm = Hashing.mix(1, dayOf(values[dateField]).replaceAll("\\w+", "0").hashCode());
    }
  }

  /** Two banks book a transfer at different times of day. */
  private static String dayOf(String date) {
    return date.substring(0, Math.min(date.length(), DAY_CHARS));
  }

  long rows() {
    return rows;
  }

  /** A digest of the last row's five columns. */
  long lastRow() {
    return lastRow;
  }

  /** The same, with its other columns. */
  long lastWholeRow() {
    return lastRow + lastOthers;
  }

  /** The same, with only its day; 0 if rows have none. */
  long lastDay() {
    return lastDay;
  }

  /** The last row's day by {@link Days#of}; 0 if rows have none. */
  int lastDate() {
    return lastDate;
  }

  /** Adds one of {@link org.crosscut.client.input.PlainLines}. */
  void addLine(byte[] text, int from, int to, byte @Nullable [] canonical) {
    addRow(
        canonical == null
            ? digestOfLine(text, from, to)
            : digestOfLine(canonical, 0, canonical.length));
  }

  private long digestOfLine(byte[] text, int from, int to) {
    int point = to - 1;
    while (text[point] >= '0') {
      point--;
    }
    int end = to;
    while (text[point] == '.' && end > point && (text[end - 1] == '0' || end - 1 == point)) {
      end--;
    }
    return digests.of(text, from, end);
  }

  private static byte formOf(byte character) {
    if (Character.isDigit(character)) {
      return '0';
    }
    return (byte)
        (Character.isLowerCase(character)
            ? 'a'
            : Character.isUpperCase(character) ? 'A' : character);
  }

  private void addRow(long row) {
    firstRow = rows++ == 0 ? row : firstRow;
    lastRow = row;
    transfers += row;
    order = Hashing.mix(order, row);
    if (Long.bitCount(rows) == 1) {
      openings.add((int) Hashing.mix(order, others));
    }
    if (!stops.isEmpty() && stops.contains(rows)) {
      atStops.put(rows, sums());
    }
  }

  Sums sums() {
    return new Sums(rows, transfers, order, others, form);
  }

  Map<Long, Sums> atStops() {
    return atStops;
  }

  /** What the file is known by from now on. */
  KnownFile known(
      String path, String loadId, long spelling, List<Long> landmarks, Exporter exporter) {
    byte[] id = loadId.getBytes(UTF_8);
    return new KnownFile(
        path,
        digests.of(id, 0, id.length),
        spelling,
        sums(),
        firstRow,
        lastRow,
        List.copyOf(openings),
        landmarks,
        dateForm,
        exporter,
        dateField < 0 ? Days.UNKNOWN : days.days());
  }
}
