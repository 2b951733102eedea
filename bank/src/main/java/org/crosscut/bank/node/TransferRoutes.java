package org.crosscut.bank.node;

import io.javalin.http.Context;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.crosscut.ledger.BadBatch;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.KeyConflict;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.TooLarge;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.node.Voter;

/** The calls that take a batch: to save it, or to search for its rows. */
final class TransferRoutes {
  private record Reply(long position, int owned, int mirrored) {}

  private TransferRoutes() {}

  static void add(Api api, Intake intake) {
    Counter saved =
        api.metrics()
            .counter("rows_saved_total", "New rows that this voter has acknowledged.", "kind");
    saved.initLabelValues("owned");
    saved.initLabelValues("mirrored");
    api.post("/v1/transfers", Api.INGEST, request -> submit(intake, saved, request));
  }

  static void addSearch(Api api, Voter<?, ?, ?> voter, Ledger ledger) {
    api.post(
        "/v1/loads/search",
        Api.INGEST,
        request -> {
          voter.log().awaitCurrent();
          answer(request, () -> ledger.search(body(request), Long.MAX_VALUE));
        });
  }

  private static void submit(Intake intake, Counter saved, Context request) throws Exception {
    String key = request.header("Idempotency-Key");
    if (key == null) {
      throw new ApiError(400, "send an Idempotency-Key header, so that a retry counts once");
    }
    answer(
        request,
        () -> {
          Receipt receipt = intake.submit(key, body(request), TermHeaders.read(request));
          if (receipt.replayed()) {
            request.header("Idempotent-Replayed", "true");
          } else {
            saved.labelValues("owned").inc(receipt.owned());
            saved.labelValues("mirrored").inc(receipt.mirrored());
          }
          return new Reply(receipt.position(), receipt.owned(), receipt.mirrored());
        });
  }

  private static void answer(Context request, Callable<?> reply) throws Exception {
    try {
      Api.json(request, reply.call());
    } catch (BadBatch e) {
      throw new ApiError(400, String.valueOf(e.getMessage()));
    } catch (KeyConflict e) {
      throw new ApiError(409, String.valueOf(e.getMessage()));
    } catch (TooLarge e) {
      throw new ApiError(413, String.valueOf(e.getMessage()));
    }
  }

  /** Reads at most one byte more than the intake accepts. */
  private static byte[] body(Context request) throws IOException {
    if (request.req().getContentLengthLong() > Intake.MAX_BATCH_BYTES) {
      throw new TooLarge();
    }
    return request.bodyInputStream().readNBytes(Intake.MAX_BATCH_BYTES + 1);
  }
}
