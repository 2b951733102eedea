package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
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
import org.crosscut.ledger.Terms;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import tools.jackson.databind.json.JsonMapper;

/** A bank, as one source's feed sees it. Each call may throw {@link Unavailable}. Thread-safe. */
final class Bank {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int BATCHES_AT_ONCE = 4;

  /** A voter takes 8 KiB of headers in all. */
  private static final int MOST_PROFILE_CHARS = 7_000;

  /** A batch with no rows has a header that every profile accepts. */
  private static final byte[] NO_ROWS =
      Stream.of(Column.values())
          .map(Column::toString)
          .collect(joining(",", "", "\n"))
          .getBytes(UTF_8);

  private static final String OWN_NAMES =
      Stream.of(Column.values())
          .map("\"%1$s\": \"%1$s\""::formatted)
          .collect(joining(",", "{\"columns\": {", "}}"));

  /** Begins the id of a stream that records one of the bank's identities. */
  private static final String KNOWN_AS = Load.OF_TOPIC + "as.";

  private static final Profile POINT =
      Profile.parse("{\"columns\": {\"currency\": \"\"}, \"decimal\": \"point\"}");
  private static final Profile COMMA = POINT.with(Profile.parse("{\"decimal\": \"comma\"}"));

  private final SiteClient site;
  private final Reading reading;
  private final Semaphore turns = new Semaphore(BATCHES_AT_ONCE);
  private final String ofNoRows;

  Bank(SiteClient site, Reading reading) {
    this.site = site;
    this.reading = reading;
    ofNoRows = profileHeader(Profile.parse(OWN_NAMES));
  }

  private String profileHeader(Profile more) {
    String json = reading.declared().with(more).toJson();
    String header = URLEncoder.encode(JsonMapper.shared().readTree(json).toString(), UTF_8);
    if (header.length() > MOST_PROFILE_CHARS) {
      throw new Failure(
          ("this profile is too long to go with each batch. Store it with 'crosscut declare DIR %s"
                  + " --bank %s --profile FILE', and leave it out here.")
              .formatted(reading.source(), name()));
    }
    return header;
  }

  String name() {
    return site.site();
  }

  /** Tells it from other banks that read the topic, even those of its name. */
  String identity() {
    return Position.digest(site.publicKey());
  }

  /**
   * That, and then those that its ledger had under earlier keys, newest first. So a copy of a bank
   * heeds what its original has written, but not the other way round.
   */
  List<String> identities() {
    List<String> recorded =
        streams().reversed().stream()
            .filter(load -> load.id().startsWith(KNOWN_AS))
            .map(load -> load.id().substring(KNOWN_AS.length()))
            .toList();
    if (!recorded.contains(identity())) {
      var _ = pass(KNOWN_AS + identity(), 0, 1, "");
    }
    return Stream.concat(Stream.of(identity()), recorded.stream()).distinct().toList();
  }

  /** Its streams of any topic. */
  List<Load> streams() {
    return send(Request.get("/v1/loads")).orFail().as(Holdings.class).loads().stream()
        .filter(load -> load.id().startsWith(Load.OF_TOPIC))
        .toList();
  }

  /** Whether it may lack batches, and no operator has accepted that yet. */
  boolean isRestored() {
    return send(Request.get("/v1/loads"))
        .orFail()
        .headers()
        .firstValue("Crosscut-Restored")
        .isPresent();
  }

  Rules rules() {
    String source = reading.source();
    Reply reply = send(Request.get("/v1/sources/" + URLEncoder.encode(source, UTF_8)));
    List<String> banks =
        send(Request.get("/v1/members"))
            .orFail()
            .json()
            .path("banks")
            .valueStream()
            .map(bank -> bank.path("name").asString())
            .toList();
    if (reply.status() != 404)
      return Rules.of(Profile.parse(reply.orFail().text()), reading, banks);
    if (!source.equals(Terms.DEFAULT_SOURCE) && !takesUndeclared()) {
      throw new Failure(
          "no source is called %s at %s. Store its profile with 'crosscut declare'."
              .formatted(source, name()));
    }
    return Rules.of(Profile.NONE, reading, banks);
  }

  /** Asked with the options alone, since what each batch adds to them would pass for a profile. */
  private boolean takesUndeclared() {
    Reply reply =
        send(
            Request.transfers("consume", NO_ROWS)
                .withHeader("Dry-Run", "true")
                .withHeader("Source", reading.source())
                .withHeader("Profile", profileHeader(Profile.NONE)));
    return reply.status() != 400 || !reply.detail().startsWith("no source is called");
  }

  /**
   * @throws Refused if {@link #save} would
   */
  void check(Load.Part offsets, Batch batch, Profile onTop) {
    post(
        request(batch, onTop).withHeader("Load", offsets.toString()).withHeader("Dry-Run", "true"));
  }

  /**
   * @param onTop goes on top of the options
   * @param readBy its members must still be the bank's
   * @throws Refused if nothing was saved
   */
  Receipt save(Load.Part offsets, Batch batch, Profile onTop, Rules readBy) {
    return post(request(batch, onTop)
            .withHeader("Load", offsets.toString())
            .withHeader("Banks", String.valueOf(readBy.banks().size())))
        .as(Receipt.class);
  }

  /** A batch says how its amounts are written, since the stored profile may change meanwhile. */
  static Profile amountsAsIn(Profile readBy) {
    return readBy.decimal() == DecimalMark.COMMA ? COMMA : POINT;
  }

  /** Moves a stream on with no rows, and returns false if it was not at {@code from}. */
  boolean pass(String stream, long from, long to, String note) {
    try {
      Load.Part offsets = new Load.Part(stream, new Load.Rows(from, to - 1), note);
      post(request(Batch.EMPTY, Profile.NONE).withHeader("Load", offsets.toString()));
      return true;
    } catch (Refused refused) {
      if (refused.refusal().cause().equals(Refusal.OFFSET)) return false;
      throw new Failure(
          "%s refuses the feed: %s.".formatted(name(), refused.refusal().detail()), refused);
    }
  }

  private Request request(Batch batch, Profile onTop) {
    boolean empty = batch.rows.isEmpty();
    Request request =
        Request.transfers("consume-" + UUID.randomUUID(), empty ? NO_ROWS : batch.csv)
            .withHeader("Currency", URLEncoder.encode(batch.currency, UTF_8))
            .withHeader("Source", reading.source())
            .withHeader("Correct", String.valueOf(reading.correct()))
            .withHeader("Profile", empty ? ofNoRows : profileHeader(onTop));
    return reading.unchecked() == Unchecked.REFUSE
        ? request
        : request.withHeader("Unchecked", reading.unchecked().name().toLowerCase(Locale.ROOT));
  }

  private Reply post(Request request) {
    turns.acquireUninterruptibly();
    try {
      Reply reply = send(request);
      if (List.of(400, 409, 412).contains(reply.status()) && reply.json().has("cause")) {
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
