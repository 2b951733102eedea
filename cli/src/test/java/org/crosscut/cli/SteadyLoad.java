package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;

/** Sends a bank one new transfer after another, each until it is acknowledged. */
final class SteadyLoad implements AutoCloseable {
  private static final String HEADER =
      "from_bank,from_account,to_bank,to_account,amount,transaction_id\n";
  static final int ACCOUNTS = 40;

  private final Path cluster;
  private final String bank;
  private final AtomicInteger acknowledged = new AtomicInteger();
  private final CompletableFuture<Void> sender;
  private volatile boolean closed;

  SteadyLoad(Path cluster, String bank) {
    this.cluster = cluster;
    this.bank = bank;
    sender = CompletableFuture.runAsync(this::send, Thread::startVirtualThread);
    assertTrue(Tasks.await(Duration.ofMinutes(1), () -> acknowledged() >= ACCOUNTS));
  }

  /** At most one more has been sent. */
  int acknowledged() {
    if (sender.isDone()) sender.join();
    return acknowledged.get();
  }

  Request batch(int number) {
    int payee = (number + 1 + number / ACCOUNTS % (ACCOUNTS - 1)) % ACCOUNTS;
    String row =
        "%s,load%s,%s,load%s,1,load-%s\n".formatted(bank, number % ACCOUNTS, bank, payee, number);
    return Request.transfers("load-" + number, (HEADER + row).getBytes(UTF_8));
  }

  private void send() {
    try (ClusterClient client = ClusterClient.open(cluster)) {
      while (!closed) {
        client.site(bank).send(batch(acknowledged.get()), Duration.ofMinutes(2)).orFail();
        acknowledged.incrementAndGet();
        Tasks.sleep(Duration.ofMillis(20));
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    sender.join();
  }
}
