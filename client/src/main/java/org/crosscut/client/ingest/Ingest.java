package org.crosscut.client.ingest;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.TransferInput;

/** An INPUT whose every row has been checked, and which can now be sent. */
public final class Ingest {
  private final TransferInput input;
  private final List<Fingerprint> fingerprints;
  private final Reporter reporter;
  private final AtomicLong rowsChecked = new AtomicLong();

  /**
   * What the banks acknowledged.
   *
   * @param owned the transfers, each counted at its payer's bank
   * @param mirrored the payees' copies
   * @param savedBefore the rows of either kind that a bank already had
   */
  public record Totals(long owned, long mirrored, long savedBefore) {
    static final Totals NONE = new Totals(0, 0, 0);

    Totals plus(Totals other) {
      return new Totals(
          owned + other.owned, mirrored + other.mirrored, savedBefore + other.savedBefore);
    }
  }

  private Ingest(TransferInput input, String loadId, Reporter reporter) {
    this.input = input;
    this.reporter = reporter;
    fingerprints = input.banks().stream().map(_ -> new Fingerprint(loadId)).toList();
  }

  /**
   * Reads all of the input, and sends none of it.
   *
   * @param loadId loads with the same transfers and the same id are one load; usually empty
   * @throws Failure naming the first bad line
   */
  public static Ingest check(TransferInput input, String loadId, Reporter reporter) {
    Ingest ingest = new Ingest(input, loadId, reporter);
    input.requireOneCurrency(Tasks.map(input.files(), ingest::check));
    ingest.fingerprints.forEach(Fingerprint::seal);
    return ingest;
  }

  private InputFile.Summary check(InputFile file) {
    InputFile.Summary summary = cut(file, fingerprints.stream().map(this::checker).toList());
    summary.noteSkipped(file.path(), reporter);
    return summary;
  }

  private Consumer<Batch> checker(Fingerprint fingerprint) {
    return batch -> {
      if (Thread.currentThread().isInterrupted()) {
        throw new Failure("interrupted.");
      }
      fingerprint.add(batch);
      reporter.progress("Checked %,d rows".formatted(rowsChecked.addAndGet(batch.rows())));
    };
  }

  /** The rows that will be sent, mirrors included. */
  public long rows() {
    return rowsChecked.get();
  }

  /** Sends all banks their rows at once, and returns when every row is acknowledged. */
  public Totals send(ClusterClient cluster) {
    AtomicLong saved = new AtomicLong();
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Totals> totals = Tasks.map(input.files(), file -> send(file, cluster, threads, saved));
      return totals.stream().reduce(Totals.NONE, Totals::plus);
    } catch (Failure failure) {
      throw new Failure(
          "%s%nAt least %,d of %,d rows are saved. The same command resumes, and doubles nothing."
              .formatted(failure.getMessage(), saved.get(), rowsChecked.get()),
          failure);
    } finally {
      threads.shutdownNow();
    }
  }

  private Totals send(
      InputFile file, ClusterClient cluster, ExecutorService threads, AtomicLong saved) {
    Sender[] senders = new Sender[input.banks().size()];
    List<Integer> receivers = receivers(file);
    for (int bank : receivers) {
      var site = cluster.site(input.banks().get(bank));
      site.findLeader();
      senders[bank] =
          new Sender(site, fingerprints.get(bank), threads, rows -> report(saved.addAndGet(rows)));
    }
    cut(
        file,
        IntStream.range(0, senders.length)
            .<Consumer<Batch>>mapToObj(bank -> batch -> senders[bank].send(batch))
            .toList());
    return receivers.stream().map(bank -> senders[bank].finish()).reduce(Totals.NONE, Totals::plus);
  }

  private List<Integer> receivers(InputFile file) {
    return file.holder().isPresent()
        ? List.of(file.holder().getAsInt())
        : IntStream.range(0, input.banks().size()).boxed().toList();
  }

  private void report(long saved) {
    long all = rowsChecked.get();
    reporter.progress("Saved %,d of %,d rows (%d%%)".formatted(saved, all, 100 * saved / all));
  }

  /** Reads a file into batches, and gives each to the sink of the bank that it is for. */
  private InputFile.Summary cut(InputFile file, List<Consumer<Batch>> sinks) {
    List<Batcher> batchers = sinks.stream().map(sink -> new Batcher(input.banks(), sink)).toList();

    InputFile.Summary summary =
        file.read(transfer -> {
          if (file.owns(transfer)) {
            batchers.get(transfer.fromBank()).add(transfer);
          }
          if (file.mirrors(transfer)) {
            batchers.get(transfer.toBank()).add(transfer);
          }
        });
    batchers.forEach(Batcher::flush);
    return summary;
  }
}
