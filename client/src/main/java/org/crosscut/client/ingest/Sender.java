package org.crosscut.client.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.ingest.Ingest.Totals;
import tools.jackson.databind.JsonNode;

/**
 * Sends one bank its batches, several at a time.
 *
 * @param onSaved told the rows of each batch that is acknowledged, from any thread
 */
record Sender(SiteClient bank, Spool spool, IntConsumer onSaved) {
  /** Enough for one batch each to be crossing, parsed, replicated and applied, and some spare. */
  private static final int BATCHES_IN_FLIGHT = 12;

  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Returns once every batch is acknowledged. */
  Totals sendAll() {
    bank.findLeader();
    AtomicInteger next = new AtomicInteger();
    return Totals.sum(Tasks.map(Collections.nCopies(BATCHES_IN_FLIGHT, next), this::sendInTurn));
  }

  private Totals sendInTurn(AtomicInteger next) throws IOException {
    Totals totals = Totals.NONE;
    for (int index = next.getAndIncrement();
        index < spool.batches();
        index = next.getAndIncrement()) {
      totals = totals.plus(post(spool.batch(index)));
    }
    return totals;
  }

  private Totals post(Batch batch) {
    // The ids have been judged here already, under the user's options.
    Request request =
        Request.transfers(spool.key(batch), batch.csv())
            .withHeader("Literal-Ids", "true")
            .withTimeout(TIMEOUT);
    Reply reply = bank.send(request, PATIENCE).orFail();
    JsonNode receipt = reply.json();
    boolean replayed = reply.headers().firstValue("Idempotent-Replayed").isPresent();
    onSaved.accept(batch.rows());
    return new Totals(
        receipt.path("owned").asLong(),
        receipt.path("mirrored").asLong(),
        replayed ? batch.rows() : 0);
  }
}
