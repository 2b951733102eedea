package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.crosscut.base.Unavailable;
import org.crosscut.client.Failure;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.kafka.FeedSettings.Reading;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.rows.Profile;

/** A bank, as one source's feed sees it. Each call may throw {@link Unavailable}. Thread-safe. */
final class Bank {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int BATCHES_AT_ONCE = 4;

  private final SiteClient site;
  private final Reading reading;
  private final Map<String, String> terms = new HashMap<>();
  private final Semaphore turns = new Semaphore(BATCHES_AT_ONCE);
  private volatile String currency = "";

  Bank(SiteClient site, Reading reading) {
    this.site = site;
    this.reading = reading;
    terms.put("Source", reading.source());
    terms.put("Correct", String.valueOf(reading.correct()));
    if (!reading.declared().equals(Profile.NONE)) {
      terms.put("Profile", URLEncoder.encode(reading.declared().toJson(), UTF_8));
    }
    if (reading.unchecked() != Unchecked.REFUSE) {
      terms.put("Unchecked", reading.unchecked().name().toLowerCase(Locale.ROOT));
    }
  }

  String name() {
    return site.site();
  }

  /** What it has saved of each partition of any topic. */
  List<Load> partitions() {
    return holdings().loads().stream().filter(load -> load.id().startsWith(Load.OF_TOPIC)).toList();
  }

  /** Once batches name the bank's currency, it blames the row in another, and not the second. */
  void learnCurrency() {
    if (currency.isEmpty()) holdings();
  }

  private Holdings holdings() {
    Holdings holdings = send(Request.get("/v1/loads")).orFail().as(Holdings.class);
    currency = holdings.currency();
    return holdings;
  }

  /** All that is declared about the records. */
  Profile profile() {
    Reply reply = send(Request.get("/v1/sources/" + URLEncoder.encode(reading.source(), UTF_8)));
    Profile stored = reply.status() == 404 ? Profile.NONE : Profile.parse(reply.orFail().text());
    return stored.with(reading.declared());
  }

  /**
   * @throws Refused if {@link #save} would
   */
  void check(Load.Part offsets, byte[] csv) {
    post(request(offsets, csv).withHeader("Dry-Run", "true"));
  }

  /**
   * @throws Refused if nothing was saved
   */
  Receipt save(Load.Part offsets, byte[] csv) {
    return post(request(offsets, csv)).as(Receipt.class);
  }

  private Request request(Load.Part offsets, byte[] csv) {
    Request request =
        Request.transfers("consume-" + UUID.randomUUID(), csv)
            .withHeader("Load", offsets.toString())
            .withHeader("Currency", URLEncoder.encode(currency, UTF_8));
    for (Map.Entry<String, String> term : terms.entrySet()) {
      request = request.withHeader(term.getKey(), term.getValue());
    }
    return request;
  }

  private Reply post(Request request) {
    turns.acquireUninterruptibly();
    try {
      Reply reply = send(request);
      if ((reply.status() == 400 || reply.status() == 409) && reply.json().has("cause")) {
        throw new Refused(reply.as(Refusal.class));
      }
      return reply.orFail();
    } finally {
      turns.release();
    }
  }

  private Reply send(Request request) {
    Reply reply;
    try {
      reply = site.send(request, PATIENCE);
    } catch (Failure silence) {
      throw new Unavailable(String.valueOf(silence.getMessage()));
    }
    if (reply.status() >= 500) {
      throw new Unavailable("%s cannot save now: %s.".formatted(name(), reply.detail()));
    }
    return reply;
  }
}
