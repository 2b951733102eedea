package org.crosscut.client.ingest;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.client.ingest.Batcher.Batch;
import tools.jackson.databind.JsonNode;

/** Sends one bank its batches, several at a time. It belongs to the thread that reads the file. */
final class Sender {
  /** Enough for one batch each to be crossing, parsed, replicated and applied, and some spare. */
  private static final int BATCHES_IN_FLIGHT = 6;

  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final SiteClient bank;
  private final Fingerprint fingerprint;
  private final ExecutorService threads;
  private final IntConsumer onSaved;
  private final Queue<Future<Ingest.Totals>> inFlight = new ArrayDeque<>();
  private Ingest.Totals totals = Ingest.Totals.NONE;

  /**
   * @param onSaved told the rows of each batch that is acknowledged, from any thread
   */
  Sender(SiteClient bank, Fingerprint fingerprint, ExecutorService threads, IntConsumer onSaved) {
    this.bank = bank;
    this.fingerprint = fingerprint;
    this.threads = threads;
    this.onSaved = onSaved;
  }

  void send(Batch batch) {
    if (inFlight.size() == BATCHES_IN_FLIGHT) {
      awaitOldest();
    }
    inFlight.add(threads.submit(() -> post(batch)));
  }

  /** Waits until every batch is acknowledged. */
  Ingest.Totals finish() {
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
    if (totals.owned() + totals.mirrored() != fingerprint.rows()) {
      throw changed();
    }
    return totals;
  }

  private void awaitOldest() {
    totals = totals.plus(Tasks.result(inFlight.remove()));
  }

  private Ingest.Totals post(Batch batch) {
    if (!fingerprint.covers(batch)) {
      throw changed();
    }
    Request request = Request.transfers(fingerprint.key(batch), batch.csv()).withTimeout(TIMEOUT);
    Reply reply = bank.send(request, PATIENCE).orFail();
    JsonNode receipt = reply.json();
    long owned = receipt.path("owned").asLong();
    boolean replayed = reply.headers().firstValue("Idempotent-Replayed").isPresent();
    onSaved.accept(batch.rows());
    return new Ingest.Totals(owned, receipt.path("mirrored").asLong(), replayed ? batch.rows() : 0);
  }

  private Failure changed() {
    return new Failure(
        "the input for "
            + bank.site()
            + " changed while it was being sent. Put it back as it was.");
  }
}
