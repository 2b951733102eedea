package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.crosscut.base.codec.Packed;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.LoadsChanged;
import org.crosscut.ledger.Marks;
import org.crosscut.ledger.Sightings;
import org.crosscut.ledger.Twins;

/** A bank, through its voters. */
final class HttpBank implements Bank {
  static final Request HOLDINGS = Request.get("/v1/loads");

  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** A search reads eight bytes for each row that a bank has loaded. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(5);

  private static final int PRECONDITION_FAILED = 412;

  private final SiteClient site;
  private boolean leaderFound;

  HttpBank(SiteClient site) {
    this.site = site;
  }

  @Override
  public Holdings holdings(List<String> keys) {
    Request request =
        keys.isEmpty() ? HOLDINGS : Request.get("/v1/loads?old_keys=" + String.join(",", keys));
    return site.send(request).orFail().as(Holdings.class);
  }

  @Override
  public Twins twins(Twins.Question question) {
    Request request = Request.postJson("/v1/loads/twins", question).withTimeout(TIMEOUT);
    return site.send(request, PATIENCE).orFail().as(Twins.class);
  }

  @Override
  public Sightings search(byte[] csv, long until) {
    String path = "/v1/loads/search" + (until == Long.MAX_VALUE ? "" : "?until=" + until);
    Request request = new Request(path, Map.of("Content-Type", "text/csv"), csv, SEARCH_TIMEOUT);
    return site.send(request).orFail().as(Sightings.class);
  }

  /** The ids have been judged here already, under the user's options. */
  @Override
  public boolean save(String key, byte[] csv, String currency, Load.Part part, Marks marks) {
    findLeaderOnce();
    byte[] encoded = marks.encode();
    Request request =
        Request.transfers(key, Packed.join(encoded, csv))
            .withHeader("Load", part.toString())
            .withHeader("Marks", String.valueOf(encoded.length))
            .withHeader("Literal-Ids", "true")
            .withTimeout(TIMEOUT);
    if (!currency.isEmpty()) {
      request = request.withHeader("Currency", URLEncoder.encode(currency, UTF_8));
    }
    Reply reply = site.send(request, PATIENCE);
    if (reply.status() == PRECONDITION_FAILED) {
      throw new LoadsChanged();
    }
    return reply.orFail().headers().firstValue("Idempotent-Replayed").isEmpty();
  }

  /** Runs that wait for the same load must not all begin at once. */
  @Override
  public void awaitTurn() {
    String now = holdings(List.of()).basis();
    String before;
    do {
      Tasks.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(500, 1500)));
      before = now;
      now = holdings(List.of()).basis();
    } while (!now.equals(before));
  }

  private synchronized void findLeaderOnce() {
    if (!leaderFound) {
      site.findLeader();
      leaderFound = true;
    }
  }
}
