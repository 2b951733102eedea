package org.crosscut.bank.node;

import io.javalin.http.Context;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import org.crosscut.ledger.BadBatch;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.KeyConflict;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.TooLarge;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;

/** {@code POST /v1/transfers}. */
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

  private static void submit(Intake intake, Counter saved, Context request) throws IOException {
    String key = request.header("Idempotency-Key");
    if (key == null) {
      throw new ApiError(400, "send an Idempotency-Key header, so that a retry counts once");
    }
    try {
      Receipt receipt = intake.submit(key, body(request), TermHeaders.read(request));
      if (receipt.replayed()) {
        request.header("Idempotent-Replayed", "true");
      } else {
        saved.labelValues("owned").inc(receipt.owned());
        saved.labelValues("mirrored").inc(receipt.mirrored());
      }
      Api.json(request, new Reply(receipt.position(), receipt.owned(), receipt.mirrored()));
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
