package org.crosscut.client.ingest;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Preview;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;

/** A bank, through its voters. */
final class HttpBank implements Bank {
  static final Request HOLDINGS = Request.get("/v1/loads");

  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Looking for payments to reverse reads the bank's sums. */
  private static final Duration REVERSALS_TIMEOUT = Duration.ofMinutes(5);

  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;

  private final SiteClient site;
  private boolean leaderFound;

  HttpBank(SiteClient site) {
    this.site = site;
  }

  @Override
  public Holdings holdings() {
    return site.send(HOLDINGS).orFail().as(Holdings.class);
  }

  @Override
  public Preview preview(byte[] csv, Map<String, String> headers, boolean checkReversals) {
    Request request = request(csv, headers).withHeader("Dry-Run", "true");
    return post(checkReversals
            ? request.withHeader("Check-Reversals", "true").withTimeout(REVERSALS_TIMEOUT)
            : request)
        .as(Preview.class);
  }

  @Override
  public Receipt save(String key, byte[] csv, Map<String, String> headers) {
    return post(request(csv, headers).withHeader("Idempotency-Key", key)).as(Receipt.class);
  }

  private static Request request(byte[] csv, Map<String, String> headers) {
    return new Request("/v1/transfers", headers, csv, TIMEOUT)
        .withHeader("Content-Type", "text/csv");
  }

  private Reply post(Request request) {
    findLeaderOnce();
    Reply reply = site.send(request, PATIENCE);
    if (reply.status() == CONFLICT || reply.status() == PRECONDITION_FAILED) {
      throw new Refused(reply.as(Refusal.class));
    }
    return reply.orFail();
  }

  /** Runs that wait for the same load must not all begin at once. */
  @Override
  public void awaitTurn() {
    Holdings now = holdings();
    Holdings before;
    do {
      Tasks.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(500, 1500)));
      before = now;
      now = holdings();
    } while (!now.basis().equals(before.basis()));
  }

  private synchronized void findLeaderOnce() {
    if (!leaderFound) {
      site.findLeader();
      leaderFound = true;
    }
  }
}
