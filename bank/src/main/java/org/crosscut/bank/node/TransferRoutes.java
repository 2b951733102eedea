package org.crosscut.bank.node;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.crosscut.ledger.BadBatch;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.Terms;
import org.crosscut.ledger.TooLarge;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.node.Voter;

/** The call that takes a batch: to save it, or to say what saving it would do. */
final class TransferRoutes {
  /** Some senders name a character set there, which is overlooked. */
  private static final Predicate<String> COMPRESSED =
      Pattern.compile("(?i)(x-)?(gzip|compress)|deflate|br|zstd").asMatchPredicate();

  private final Voter<?, ?, ?> voter;
  private final Intake intake;
  private final Aftermath aftermath;
  private final Senders senders;
  private final Counter saved;
  private final Counter leftOut;
  private final Counter refused;

  TransferRoutes(
      Api api, Voter<?, ?, ?> voter, Intake intake, Aftermath aftermath, Senders senders) {
    this.senders = senders;
    this.aftermath = aftermath;
    this.voter = voter;
    this.intake = intake;
    saved =
        api.metrics()
            .counter("rows_saved_total", "New rows that this voter has acknowledged.", "kind");
    leftOut =
        api.metrics()
            .counter("rows_left_out_total", "Acknowledged rows that changed nothing.", "kind");
    refused =
        api.metrics()
            .counter("batches_refused_total", "Batches that did not fit the ledger.", "cause");
    Stream.of(
            Refusal.BAD_BATCH,
            Refusal.CURRENCY,
            Refusal.KEY_REUSED,
            Refusal.CONFLICT,
            Refusal.HORIZON,
            Refusal.OTHER_WAY,
            Refusal.RENAMED,
            Refusal.ORDER,
            Refusal.LEVEL)
        .forEach(refused::initLabelValues);
    count(new Receipt(0, 0, 0, false));
  }

  void add(Api api) {
    api.post("/v1/transfers", Api.INGEST, refusing(this::take));
  }

  /** Answers the ledger's refusals with a {@link Refusal}. */
  static Handler refusing(Handler handler) {
    return request -> {
      try {
        handler.handle(request);
      } catch (BadBatch e) {
        String detail = String.valueOf(e.getMessage());
        Api.json(request.status(400), new Refusal(detail, Refusal.BAD_BATCH, e.line(), "", "", ""));
      } catch (Refused e) {
        Api.json(request.status(e.status()), e.refusal());
      } catch (TooLarge e) {
        throw new ApiError(413, String.valueOf(e.getMessage()));
      }
    };
  }

  private void take(Context request) throws IOException {
    Terms sent = Terms.read(request::header);
    byte[] csv = body(request);
    senders.hear(request);
    aftermath.profiles(intake).requireKnown(sent, csv);
    String key = request.header("Idempotency-Key");
    Terms terms =
        sent.during(aftermath.recovery(sent, key, Terms.flag(request::header, "In-Order")));
    if (Terms.flag(request::header, "Dry-Run")) {
      voter.log().awaitCurrent();
      Api.json(request, intake.preview(csv, terms, Terms.flag(request::header, "Check-Reversals")));
      return;
    }
    if (key == null) {
      throw new ApiError(400, "send an Idempotency-Key header, so that a retry counts once");
    }
    try {
      Receipt receipt = aftermath.submit(intake, key, csv, terms);
      senders.give(request, key, receipt);
      acknowledge(request, receipt);
    } catch (BadBatch e) {
      refused.labelValues(Refusal.BAD_BATCH).inc();
      throw e;
    } catch (Refused e) {
      refused.labelValues(e.refusal().cause()).inc();
      throw e;
    }
  }

  /** The body is the same for a replay, so only a header says that it is one. */
  private void acknowledge(Context request, Receipt receipt) {
    if (receipt.replayed()) {
      request.header("Idempotent-Replayed", "true");
    } else {
      count(receipt);
    }
    Map<String, Number> reply = new LinkedHashMap<>();
    reply.put("position", receipt.position());
    reply.put("owned", receipt.owned());
    reply.put("mirrored", receipt.mirrored());
    reply.put("repeated", receipt.repeated());
    reply.put("corrected", receipt.corrected());
    reply.put("skipped", receipt.skipped());
    reply.put("outside", receipt.outside());
    Api.json(request, reply);
  }

  private void count(Receipt receipt) {
    saved.labelValues("owned").inc(receipt.owned());
    saved.labelValues("mirrored").inc(receipt.mirrored());
    saved.labelValues("corrected").inc(receipt.corrected());
    saved.labelValues("outside").inc(receipt.outside());
    leftOut.labelValues("repeated").inc(receipt.repeated());
    leftOut.labelValues("skipped").inc(receipt.skipped());
  }

  /** Reads at most one byte more than the intake accepts. */
  static byte[] body(Context request) throws IOException {
    long length = request.req().getContentLengthLong();
    if (length > Intake.MAX_BATCH_BYTES) {
      throw new TooLarge();
    }
    String coding = Objects.toString(request.header("Content-Encoding"), "").strip();
    if (COMPRESSED.test(coding)) return unzipped(request.bodyInputStream(), coding);
    if (length < 0) return request.bodyInputStream().readNBytes(Intake.MAX_BATCH_BYTES + 1);
    byte[] body = new byte[(int) length];
    new DataInputStream(request.bodyInputStream()).readFully(body);
    return body;
  }

  private static byte[] unzipped(InputStream body, String coding) throws IOException {
    try (InputStream plain = new GZIPInputStream(body)) {
      return plain.readNBytes(Intake.MAX_BATCH_BYTES + 1);
    } catch (ZipException | EOFException _) {
      throw new ApiError(
          400, "the body (Content-Encoding: %s) must be whole gzip, or plain".formatted(coding));
    }
  }
}
