package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.ingest.Fingerprint.Sums;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.Load;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a file into its banks' spools, and what it showed. Those of a folder run at once,
 * but each fills only its own bank's spool.
 *
 * <pre>
 * Key = first 32 hex digits of SHA-256(loadId 0x00 batch* otherColumns 0x00) "-" firstRow "-" lastRow
 * </pre>
 *
 * <p>Keys make a retry harmless. They are also all that a bank has of a load from before banks kept
 * {@link Load}s, so they must not change.
 */
final class Filling implements AutoCloseable {
  private static final int KEY_DIGITS = 32;
  private static final int MAX_PATH_CHARS = 300;

  /** In fewer rows, one bank may be at an end of each by chance. */
  private static final int ROWS_THAT_SHOW_AN_OWNER = 10;

  private final InputFile file;
  private final String loadId;
  private final List<String> banks;
  private final List<Spool> spools;
  private final Sha256 content;
  private final List<Batcher> batchers;
  private final Fingerprint fingerprint;
  private final RowDigests digests = new RowDigests();
  private Sample sample = new Sample(new Load.Rows(1, Long.MAX_VALUE));
  private final Exporter.Tally dealings;
  private boolean guessed;
  private long owned;
  private long spelling;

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
    fingerprint = new Fingerprint(banks, List.of());
    dealings = new Exporter.Tally(banks.size());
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
    try (Relay<Read> relay = new Relay<>(this::add)) {
      InputFile.Summary summary =
          file.readAsWritten((transfer, others) -> relay.accept(new Read(transfer, others)));
      relay.finish();
      return seal(summary);
    }
  }

  private void add(Read row) {
    Transfer transfer = row.transfer;
    fingerprint.add(transfer, row.otherValues);
    count(transfer.fromBank(), transfer.toBank());
    if (file.owns(transfer)) {
      batchers.get(transfer.fromBank()).add(transfer);
      long digest = fingerprint.lastRow() + fingerprint.lastDay();
      if (sample.wants(fingerprint.rows(), digest)) {
        sample.add(digest, transfer, fingerprint.lastDate());
      }
    }
    if (file.mirrors(transfer)) {
      batchers.get(transfer.toBank()).add(transfer);
    }
  }

  private void addLine(
      int fromBank, int toBank, byte[] text, int from, int to, byte @Nullable [] canonical) {
    fingerprint.addLine(text, from, to, canonical);
    count(fromBank, toBank);
    if (file.owns(fromBank)) {
      batchers.get(fromBank).addLine(text, from, to);
      if (sample.wants(fingerprint.rows(), fingerprint.lastRow())) {
        String[] fields = new String(text, from, to - from, UTF_8).split(",", -1);
        Transfer transfer = new Transfer(fromBank, fields[1], toBank, fields[3], fields[4]);
        sample.add(fingerprint.lastRow(), transfer, 0);
      }
    }
    if (file.mirrors(fromBank, toBank)) {
      batchers.get(toBank).addLine(text, from, to);
    }
  }

  private void count(int fromBank, int toBank) {
    digests.add(fingerprint.lastWholeRow());
    dealings.add(fromBank, toBank, fingerprint.lastRow(), fingerprint.lastDay());
    owned += file.owns(fromBank) ? 1 : 0;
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
    spelling = HexFormat.fromHexDigitsToLong(prefix, 0, 2 * Long.BYTES);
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

  /** Unless the range is the whole file, this reads it again. */
  Sample sample(Load.Rows range) {
    return range.count() == fingerprint.rows()
        ? sample
        : again(
            file,
            again -> {
              again.sample = new Sample(range);
              again.read();
              return again.sample;
            });
  }

  private <T> T again(InputFile reading, Function<Filling, T> use) {
    List<Spool> own = banks.stream().map(_ -> new Spool()).toList();
    try (Filling again = new Filling(reading, loadId, banks, own, _ -> {})) {
      return use.apply(again);
    } finally {
      own.forEach(Spool::close);
    }
  }

  boolean hasLoadId() {
    return !loadId.isEmpty();
  }

  long owned() {
    return owned;
  }

  /** Refuses a file for all banks whose name or rows say that it may be one bank's own. */
  void refuseIfOneBanks() {
    guessed = file.holder().isEmpty();
    long rows = fingerprint.sums().rows();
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

  Planner planner(List<Load> loads, boolean resume) {
    long own = file.holder().isPresent() ? 1L << file.holder().getAsInt() : 0;
    Exporter exporter = dealings.of(guessed ? inEveryRow : own, guessed);
    KnownFile known =
        fingerprint.known(realPath(), loadId, spelling, digests.landmarks(), exporter);
    return new Planner(known, resume, loads, digests, this::reread);
  }

  @Override
  public void close() {
    digests.close();
  }

  private String realPath() {
    try {
      String path = file.path().toRealPath().toString();
      return path.substring(Math.max(0, path.length() - MAX_PATH_CHARS));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Map<Long, Sums> reread(Set<Long> stops) {
    Fingerprint again = Fingerprint.of(file, banks, stops);
    if (!again.sums().equals(fingerprint.sums())) {
      throw new Failure(file.path() + " changed while it was being read. Run this again.");
    }
    return again.atStops();
  }
}
