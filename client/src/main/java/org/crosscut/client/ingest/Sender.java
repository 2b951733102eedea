package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.ingest.Planner.Step;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Load.Rows;

/** Sends one bank the rows that it lacks, several batches at a time. */
record Sender(SiteClient bank, Spool spool, String currency, List<Step> steps) {
  /** Enough for one batch each to be crossing, parsed, replicated and applied, and some spare. */
  static final int BATCHES_IN_FLIGHT = 12;

  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  long rows() {
    return steps.stream().flatMap(step -> step.rows().stream()).mapToLong(Rows::count).sum();
  }

  /**
   * Returns, once every batch is acknowledged, how many rows were new to the bank.
   *
   * @param onSaved told the rows of each batch that is acknowledged, from any thread
   */
  long sendAll(IntConsumer onSaved) {
    bank.findLeader();
    long added = 0;
    for (Step step : steps) {
      Queue<Spool.Piece> pieces = new ConcurrentLinkedQueue<>();
      step.rows().forEach(rows -> pieces.addAll(spool.pieces(rows)));
      List<Long> byThread =
          Tasks.map(
              Collections.nCopies(BATCHES_IN_FLIGHT, pieces),
              queue -> sendInTurn(step.load(), queue, onSaved));
      added += byThread.stream().mapToLong(Long::longValue).sum();
    }
    return added;
  }

  private long sendInTurn(Load load, Queue<Spool.Piece> pieces, IntConsumer onSaved)
      throws IOException {
    long added = 0;
    for (Spool.Piece piece = pieces.poll(); piece != null; piece = pieces.poll()) {
      Batch batch = spool.batch(piece.batch()).slice(piece.rows());
      Reply reply = bank.send(request(load, batch), PATIENCE).orFail();
      added += reply.headers().firstValue("Idempotent-Replayed").isPresent() ? 0 : batch.rows();
      onSaved.accept(batch.rows());
    }
    return added;
  }

  /** The ids have been judged here already, under the user's options. */
  private Request request(Load load, Batch batch) {
    Request request =
        Request.transfers(spool.key(batch), batch.csv())
            .withHeader("Load", new Load.Part(load.id(), batch.range(), load.note()).toString())
            .withHeader("Literal-Ids", "true")
            .withTimeout(TIMEOUT);
    return currency.isEmpty()
        ? request
        : request.withHeader("Currency", URLEncoder.encode(currency, UTF_8));
  }
}
