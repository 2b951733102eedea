package org.crosscut.client.ingest;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Transfer;
import org.crosscut.client.input.TransferInput;

/**
 * An INPUT whose every row has been checked, and which can now be sent.
 *
 * <pre>
 * Key = first 32 hex digits of SHA-256(loadId 0x00 batch* otherColumns 0x00) "-" firstRow "-" lastRow
 * </pre>
 *
 * <p>The digest covers all of a file's batches, for whichever bank, and its unused columns, so two
 * nights' files are two loads even if they differ only in their dates. It does not cover the file's
 * bytes, so the same text saved another way, or compressed, is the same load.
 */
public final class Ingest implements AutoCloseable {
  private static final int KEY_DIGITS = 32;

  private final List<String> banks;
  private final List<Spool> spools;
  private final Reporter reporter;
  private final AtomicLong rows = new AtomicLong();

  /**
   * What the banks acknowledged.
   *
   * @param owned the transfers, each counted at its payer's bank
   * @param mirrored the payees' copies
   * @param savedBefore the rows of either kind that a bank already had
   */
  public record Totals(long owned, long mirrored, long savedBefore) {
    static final Totals NONE = new Totals(0, 0, 0);

    static Totals sum(List<Totals> parts) {
      return parts.stream().reduce(NONE, Totals::plus);
    }

    Totals plus(Totals other) {
      return new Totals(
          owned + other.owned, mirrored + other.mirrored, savedBefore + other.savedBefore);
    }
  }

  private Ingest(List<String> banks, Reporter reporter) {
    this.banks = banks;
    this.reporter = reporter;
    spools = banks.stream().map(_ -> new Spool()).toList();
  }

  /**
   * Reads all of the input, and sends none of it.
   *
   * @param loadId loads with the same transfers and the same id are one load; usually empty
   * @throws Failure naming the first bad line
   */
  public static Ingest check(TransferInput input, String loadId, Reporter reporter) {
    Ingest ingest = new Ingest(input.banks(), reporter);
    try {
      input.requireOneCurrency(Tasks.map(input.files(), file -> ingest.spool(file, loadId)));
    } catch (RuntimeException failure) {
      ingest.close();
      throw failure;
    }

    return ingest;
  }

  private InputFile.Summary spool(InputFile file, String loadId) {
    Filling quick = new Filling(file, loadId);
    Optional<InputFile.Summary> plain = file.readIfPlain(quick::addLine);
    if (plain.isPresent()) {
      return quick.finish(plain.get());
    }
    quick.discard();
    Filling filling = new Filling(file, loadId);
    try (Relay<Transfer> relay = new Relay<>(filling::add)) {
      InputFile.Summary summary = file.readAsWritten((transfer, _) -> relay.accept(transfer));
      relay.finish();
      return filling.finish(summary);
    }
  }

  /** One reading of a file. Those of a folder run at once, but each fills only its bank's spool. */
  private final class Filling {
    private final InputFile file;
    private final Sha256 content;
    private final List<Batcher> batchers;
    private long keptRows;

    Filling(InputFile file, String loadId) {
      this.file = file;
      content = new Sha256().add(loadId);
      batchers =
          spools.stream().map(spool -> new Batcher(banks, batch -> keep(batch, spool))).toList();
    }

    void add(Transfer transfer) {
      if (file.owns(transfer)) {
        batchers.get(transfer.fromBank()).add(transfer);
      }
      if (file.mirrors(transfer)) {
        batchers.get(transfer.toBank()).add(transfer);
      }
    }

    void addLine(int fromBank, int toBank, byte[] text, int from, int to) {
      if (file.owns(fromBank)) {
        batchers.get(fromBank).addLine(text, from, to);
      }
      if (file.mirrors(fromBank, toBank)) {
        batchers.get(toBank).addLine(text, from, to);
      }
    }

    InputFile.Summary finish(InputFile.Summary summary) {
      batchers.forEach(Batcher::flush);
      String prefix = content.add(summary.otherColumns()).hex().substring(0, KEY_DIGITS);
      filled().forEach(spool -> spool.seal(prefix));
      summary.noteSkipped(file.path(), reporter);
      return summary;
    }

    void discard() {
      filled().forEach(Spool::clear);
      rows.addAndGet(-keptRows);
    }

    private List<Spool> filled() {
      return file.holder().isPresent() ? List.of(spoolOf(file.holder().getAsInt())) : spools;
    }

    private void keep(Batch batch, Spool spool) {
      content.add(batch.csv());
      spool.add(batch);
      keptRows += batch.rows();
      reporter.progress("Checked %,d rows".formatted(rows.addAndGet(batch.rows())));
    }
  }

  Spool spoolOf(int bank) {
    return spools.get(bank);
  }

  /** The rows that will be sent, mirrors included. */
  public long rows() {
    return rows.get();
  }

  /** Sends all banks their rows at once, and returns when every row is acknowledged. */
  public Totals send(ClusterClient cluster) {
    AtomicLong saved = new AtomicLong();
    List<Sender> senders =
        IntStream.range(0, banks.size())
            .filter(bank -> spoolOf(bank).batches() > 0)
            .mapToObj(bank ->
                new Sender(
                    cluster.site(banks.get(bank)),
                    spoolOf(bank),
                    more -> report(saved.addAndGet(more))))
            .toList();
    try {
      return Totals.sum(Tasks.map(senders, Sender::sendAll));
    } catch (Failure failure) {
      throw new Failure(
          "%s%nAt least %,d of %,d rows are saved. The same command resumes, and doubles nothing."
              .formatted(failure.getMessage(), saved.get(), rows()),
          failure);
    }
  }

  private void report(long saved) {
    reporter.progress(
        "Saved %,d of %,d rows (%d%%)".formatted(saved, rows(), 100 * saved / rows()));
  }

  /** Frees the temporary copy of the input. */
  @Override
  public void close() {
    spools.forEach(Spool::close);
  }
}
