package org.crosscut.bank.node;

import io.javalin.http.Context;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.Callable;
import org.crosscut.ledger.BadBatch;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.KeyConflict;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.LoadsChanged;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.TooLarge;
import org.crosscut.ledger.Twins;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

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
          long until = number("until", request.queryParam("until"), Long.MAX_VALUE);
          answer(request, () -> ledger.search(body(request), until));
        });
    api.post(
        "/v1/loads/twins",
        Api.INGEST,
        request -> {
          voter.log().awaitCurrent();
          answer(request, () -> ledger.twins(question(body(request))));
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
          byte[] body = body(request);
          int marks = (int) Math.min(number("Marks", request.header("Marks"), 0), body.length);
          byte[] csv = marks == 0 ? body : Arrays.copyOfRange(body, marks, body.length);
          Receipt receipt =
              intake.submit(key, csv, TermHeaders.read(request), Arrays.copyOf(body, marks));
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
    } catch (LoadsChanged e) {
      throw new ApiError(412, String.valueOf(e.getMessage()));
    } catch (TooLarge e) {
      throw new ApiError(413, String.valueOf(e.getMessage()));
    }
  }

  private static Twins.Question question(byte[] body) {
    try {
      JsonNode json = Json.MAPPER.readTree(body);
      byte[] digests = Base64.getDecoder().decode(json.path("digests").asString(""));
      return new Twins.Question(json.path("after").asLong(0), digests);
    } catch (JacksonException | IllegalArgumentException _) {
      throw new ApiError(400, "send JSON with after, and digests in base64");
    }
  }

  private static long number(String name, @Nullable String text, long otherwise) {
    if (text != null && !text.matches("\\d{1,18}")) {
      throw new ApiError(400, name + " must be a whole number, got " + text);
    }
    return text == null ? otherwise : Long.parseLong(text);
  }

  /** Reads at most one byte more than the intake accepts. */
  private static byte[] body(Context request) throws IOException {
    if (request.req().getContentLengthLong() > Intake.MAX_BATCH_BYTES) {
      throw new TooLarge();
    }
    return request.bodyInputStream().readNBytes(Intake.MAX_BATCH_BYTES + 1);
  }
}
