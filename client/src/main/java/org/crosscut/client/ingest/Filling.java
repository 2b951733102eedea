package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.marks.Clue;
import org.crosscut.ledger.marks.Dates;
import org.crosscut.ledger.marks.Ends;
import org.crosscut.ledger.marks.Marker;
import org.crosscut.ledger.marks.ReferenceKey;
import org.crosscut.ledger.marks.RowDigest;
import org.crosscut.ledger.rows.Digests;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a file into its banks' spools, and what it showed. Those of a folder run at once,
 * but each fills only its own bank's spool.
 *
 * <pre>
 * Key = first 32 hex digits of SHA-256(loadId 0x00 batch* otherColumns 0x00) "-" firstRow "-" lastRow
 * </pre>
 *
 * <p>These keys are all that a bank has of a load from release 0.2, so they must not change.
 */
final class Filling implements AutoCloseable {
  private static final int KEY_DIGITS = 32;
  private static final int MAX_PATH_CHARS = 300;

  /** In fewer rows, one bank may be at an end of each by chance. */
  private static final int ROWS_THAT_SHOW_AN_OWNER = 10;

  private static final int[] NO_MARKS = {};
  private static final long[] NO_KEYS = new long[ReferenceKey.FIELDS];

  private final InputFile file;
  private final String loadId;
  private final List<String> banks;
  private final List<Spool> spools;
  private final Sha256 content;
  private final List<Batcher> batchers;
  private final RowDigest digest;
  private final Digests texts = new Digests();
  private final Map<Integer, Prints> prints = new HashMap<>();
  private final Span span = new Span();
  private final LongSet reversed = new LongOpenHashSet();

  /** The first rows wait here until their columns can be judged. */
  private final List<Read> sample = new ArrayList<>();

  private @Nullable Marker marker;
  private ReferenceKey keys = ReferenceKey.none();
  private String path = "";
  private List<String> otherColumns = List.of();
  private boolean dated;
  private boolean converted;
  private boolean guessed;
  private long owned;
  private long rows;
  private long order;
  private long others;
  private long spelling;
  private long firstRow;
  private long lastRow;
  private long keysDigest;

  /** Sets of banks, as bits: those at an end of every row, and those that another has paid. */
  private long inEveryRow = -1;

  private long paidByOthers;

  private record Read(Transfer transfer, String[] otherValues) {}

  /** {@code onRows} hears of the rows in each batch that is spooled. */
  Filling(
      InputFile file, String loadId, List<String> banks, List<Spool> spools, IntConsumer onRows) {
    this.file = file;
    this.loadId = loadId;
    this.banks = banks;
    this.spools = spools;
    content = new Sha256().add(loadId);
    digest = new RowDigest();
    batchers =
        spools.stream()
            .map(spool -> new Batcher(banks, batch -> keep(batch, spool, onRows)))
            .toList();
  }

  /** Empty if the file is not plain. What was spooled is then gone, and this filling is spent. */
  Optional<InputFile.Summary> readIfPlain(LongConsumer onDiscarded) {
    Optional<InputFile.Summary> summary = file.readIfPlain(this::addLine);
    if (summary.isEmpty()) {
      banks().forEach(bank -> spools.get(bank).clear(onDiscarded));
    }
    return summary.map(this::seal);
  }

  InputFile.Summary read() {
    otherColumns = file.otherColumns();
    try (Relay<Read> relay = new Relay<>(this::add)) {
      InputFile.Summary summary =
          file.readAsWritten((transfer, others) -> relay.accept(new Read(transfer, others)));
      relay.finish();
      endSample();
      return seal(summary);
    }
  }

  private void add(Read row) {
    if (marker == null) {
      sample.add(row);
      if (sample.size() == Marker.SAMPLE_ROWS) {
        endSample();
      }
      return;
    }
    Transfer transfer = row.transfer;
    converted |= !transfer.amount().equals(transfer.unconverted());
    for (String value : row.otherValues) {
      others = Hashing.mix(others, digestOf(value));
    }
    spell(digestOf(transfer.ends(banks).text() + "," + transfer.unconverted()));
    Ends ends = transfer.canonical().ends(banks);
    int[] marks = marker.marks(row.otherValues);
    if (file.hasRates()) {
      marks = Arrays.copyOf(marks, marks.length + 1);
      marks[marks.length - 1] = Lens.markOfCurrency(transfer.foreign());
    }
    String amount = transfer.unconverted();
    boolean reverses = amount.startsWith("-");
    String size = reverses ? amount.substring(1) : amount;
    long[] own = keys.of(ends, size, row.otherValues, marks);
    if (reverses) {
      reversed.add(digest.of(ends, size));
      Arrays.stream(own).forEach(reversed::add);
      own = NO_KEYS;
    }
    count(transfer.fromBank(), transfer.toBank(), digest.of(ends, amount), marks, own, reverses);
    if (file.owns(transfer)) {
      batchers.get(transfer.fromBank()).add(transfer);
    }
    if (file.mirrors(transfer)) {
      batchers.get(transfer.toBank()).add(transfer);
    }
  }

  private void endSample() {
    if (marker == null) {
      marker = new Marker(otherColumns, sample.stream().map(Read::otherValues).toList(), true);
      dated = marker.clues().stream().anyMatch(clue -> clue.kind() == Clue.Kind.DATE);
      keys = new ReferenceKey(marker);
      sample.forEach(this::add);
      sample.clear();
    }
  }

  private void addLine(
      int fromBank, int toBank, byte[] text, int from, int to, byte @Nullable [] canonical) {
    spell(texts.of(text, from, to));
    long row =
        canonical == null
            ? digest.ofLine(text, from, to)
            : digest.ofLine(canonical, 0, canonical.length);
    int amount = to;
    while (text[amount - 1] != ',') {
      amount--;
    }
    count(fromBank, toBank, row, NO_MARKS, NO_KEYS, text[amount] == '-');
    if (file.owns(fromBank)) {
      batchers.get(fromBank).addLine(text, from, to);
    }
    if (file.mirrors(fromBank, toBank)) {
      batchers.get(toBank).addLine(text, from, to);
    }
  }

  private long digestOf(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return texts.of(bytes, 0, bytes.length);
  }

  private void spell(long line) {
    spelling = Hashing.mix(spelling, line);
  }

  private void count(
      int fromBank, int toBank, long row, int[] marks, long[] own, boolean negative) {
    firstRow = rows++ == 0 ? row : firstRow;
    lastRow = row;
    order = Hashing.mix(order, row);
    int day = 0;
    if (dated) {
      span.add(marks[0]);
      day = Dates.day(marks[0]);
    }
    if (file.owns(fromBank)) {
      owned++;
      prints
          .computeIfAbsent(fromBank, _ -> new Prints(keys.exists()))
          .add(row, marks, own, day, true, negative);
    }
    if (file.mirrors(fromBank, toBank)) {
      prints
          .computeIfAbsent(toBank, _ -> new Prints(keys.exists()))
          .add(row, marks, own, day, false, negative);
    }
    inEveryRow &= 1L << fromBank | 1L << toBank;
    paidByOthers |= fromBank == toBank ? 0 : 1L << toBank;
  }

  private void keep(Batch batch, Spool spool, IntConsumer onRows) {
    content.add(batch.csv());
    spool.add(batch);
    onRows.accept(batch.rows());
  }

  private InputFile.Summary seal(InputFile.Summary summary) {
    batchers.forEach(Batcher::flush);
    String prefix = content.add(summary.otherColumns()).hex().substring(0, KEY_DIGITS);
    keysDigest = HexFormat.fromHexDigitsToLong(prefix, 0, 2 * Long.BYTES);
    prints.values().forEach(Prints::seal);
    path = realPath();
    banks().forEach(bank -> spools.get(bank).seal(prefix));
    return summary;
  }

  /** The banks that have rows from this file. */
  List<Integer> banks() {
    return IntStream.range(0, banks.size())
        .filter(bank -> file.holder().orElse(bank) == bank && spools.get(bank).rows() > 0)
        .boxed()
        .toList();
  }

  /**
   * Refuses a file that release 0.2 loaded under other ids, and so under other keys.
   *
   * @param hasAny whether a bank has any of these keys from that release
   */
  void refuseIfLoadedAsHex(BiPredicate<Integer, List<String>> hasAny) {
    Map<Integer, List<String>> keys = file.asRelease02().map(this::firstKeys).orElse(Map.of());
    if (keys.entrySet().stream().anyMatch(bank -> hasAny.test(bank.getKey(), bank.getValue()))) {
      throw new Failure(
          ("%s was loaded, wholly or in part, by release 0.2, which read its ids as hexadecimal"
                  + " (0x...). They are now read as text, so its transfers would count twice. To"
                  + " load it all the same, give a new --load-id.")
              .formatted(file.path()));
    }
  }

  /** A load that saved anything at a bank saved one of the batches that it first sent at once. */
  private Map<Integer, List<String>> firstKeys(InputFile old) {
    try {
      return again(
          old,
          again -> {
            again.read();
            return again.banks().stream()
                .collect(
                    toMap(
                        bank -> bank,
                        bank -> again.spools.get(bank).firstKeys(Sender.BATCHES_IN_FLIGHT)));
          });
    } catch (Failure refused) {
      // That release would have refused it too, unless the fault is this machine's.
      if (refused.getCause() != null) {
        throw refused;
      }
      return Map.of();
    }
  }

  private <T> T again(InputFile reading, Function<Filling, T> use) {
    List<Spool> own = banks.stream().map(_ -> new Spool()).toList();
    try (Filling again = new Filling(reading, loadId, banks, own, _ -> {})) {
      return use.apply(again);
    } finally {
      own.forEach(Spool::close);
    }
  }

  /** Whether a file with further columns has a reversal with this digest, or with this key. */
  boolean reverses(long transfer) {
    return reversed.contains(transfer);
  }

  /** See {@link InputFile#hasExplainedSigns}. */
  boolean hasExplainedSigns() {
    return file.hasExplainedSigns();
  }

  /** The mark of the reference that a row's keys are made with. */
  int referenceOf(int[] marks) {
    return keys.referenceOf(marks);
  }

  long owned() {
    return owned;
  }

  /** Refuses a file for all banks whose name or rows say that it may be one bank's own. */
  void refuseIfOneBanks() {
    guessed = file.holder().isEmpty();
    boolean byRows = rows >= ROWS_THAT_SHOW_AN_OWNER && Long.bitCount(inEveryRow) == 1;
    for (int bank = 0; bank < banks.size() && rows > 0 && file.holder().isEmpty(); bank++) {
      if ((inEveryRow >>> bank & 1) != 0
          && (file.isNamedAfter(bank) || (byRows && (paidByOthers >>> bank & 1) != 0))) {
        throw new Failure(
            ("whose file is %s? Every row has %s at one end. If it is that bank's own export, add"
                    + " --bank %2$s, or what others paid it would count twice. If it is the one"
                    + " file for all banks, add --all-banks.")
                .formatted(file.path(), banks.get(bank)));
      }
    }
  }

  /** What the file is known by from now on. */
  Source source() {
    long own = file.holder().isPresent() ? 1L << file.holder().getAsInt() : 0;
    return new Source(
        path,
        RowDigest.ofText(loadId),
        Hashing.mix(order, others),
        spelling,
        rows,
        firstRow,
        lastRow,
        guessed ? inEveryRow : own,
        guessed,
        clues());
  }

  private List<Clue> clues() {
    List<Clue> clues = new ArrayList<>(marker == null ? List.of() : marker.clues());
    if (marker != null && file.hasRates()) {
      clues.add(Clue.CURRENCY);
    }
    return List.copyOf(clues);
  }

  Span span() {
    return span;
  }

  Spool spool(int bank) {
    return spools.get(bank);
  }

  Prints prints(int bank) {
    return Objects.requireNonNull(prints.get(bank));
  }

  List<String> bankNames() {
    return banks;
  }

  boolean isForAllBanks() {
    return file.holder().isEmpty();
  }

  /** Whether a rate was applied to any amount. */
  boolean isConverted() {
    return converted;
  }

  boolean takesAsDate(int otherField) {
    return marker != null && marker.takesAsDate(otherField);
  }

  /** The start of its keys. */
  long keysDigest() {
    return keysDigest;
  }

  /** Reads the file again, to compare it with these loads. */
  OldFingerprint asRelease03(List<OldNote> loads) {
    OldFingerprint old = new OldFingerprint(file, banks, rows, loads);
    long[] orderNow = {0};
    file.asRelease03()
        .readAsWritten((transfer, otherValues) -> {
          old.add(transfer, otherValues);
          orderNow[0] =
              Hashing.mix(
                  orderNow[0], digest.of(transfer.canonical().ends(banks), transfer.unconverted()));
        });
    if (orderNow[0] != order) {
      throw new Failure(file.path() + " changed while it was being read. Run this again.");
    }
    return old;
  }

  @Override
  public void close() {
    prints.values().forEach(Prints::close);
  }

  private String realPath() {
    try {
      String real = file.path().toRealPath().toString();
      return real.substring(Math.max(0, real.length() - MAX_PATH_CHARS));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
