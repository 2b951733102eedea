package org.crosscut.client.ingest;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Transfer;
import org.crosscut.client.input.TransferInput;

/** An INPUT whose every row has been checked, and which can now be sent. */
public final class Ingest implements AutoCloseable {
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

  private Ingest(List<String> banks, String loadId, Reporter reporter) {
    this.banks = banks;
    this.reporter = reporter;
    spools = banks.stream().map(_ -> new Spool(loadId)).toList();
  }

  /**
   * Reads all of the input, and sends none of it.
   *
   * @param loadId loads with the same transfers and the same id are one load; usually empty
   * @throws Failure naming the first bad line
   */
  public static Ingest check(TransferInput input, String loadId, Reporter reporter) {
    Ingest ingest = new Ingest(input.banks(), loadId, reporter);
    try {
      input.requireOneCurrency(Tasks.map(input.files(), ingest::spool));
    } catch (RuntimeException failure) {
      ingest.close();
      throw failure;
    }
    ingest.spools.forEach(Spool::seal);
    return ingest;
  }

  /** Files are read at once, but those of a folder each fill only their own bank's spool. */
  private InputFile.Summary spool(InputFile file) {
    List<Batcher> batchers =
        spools.stream().map(spool -> new Batcher(banks, batch -> keep(batch, spool))).toList();
    try (Relay<Transfer> relay = new Relay<>(transfer -> route(transfer, file, batchers))) {
      InputFile.Summary summary = file.read(relay);
      relay.finish();
      batchers.forEach(Batcher::flush);
      summary.noteSkipped(file.path(), reporter);
      return summary;
    }
  }

  private static void route(Transfer transfer, InputFile file, List<Batcher> batchers) {
    if (file.owns(transfer)) {
      batchers.get(transfer.fromBank()).add(transfer);
    }
    if (file.mirrors(transfer)) {
      batchers.get(transfer.toBank()).add(transfer);
    }
  }

  private void keep(Batch batch, Spool spool) {
    spool.add(batch);
    reporter.progress("Checked %,d rows".formatted(rows.addAndGet(batch.rows())));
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
            .filter(bank -> spools.get(bank).batches() > 0)
            .mapToObj(bank ->
                new Sender(
                    cluster.site(banks.get(bank)),
                    spools.get(bank),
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
