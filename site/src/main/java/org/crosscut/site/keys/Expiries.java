package org.crosscut.site.keys;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.net.tls.Validity;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;

/**
 * When a site's certificates expire. Workers serve no HTTP, so each tells the voters of its own.
 */
final class Expiries {
  /** No node has this name, since theirs end in a number. */
  static final String AUTHORITY = "authority";

  private static final String METHOD = "certificate.expiry";
  private static final Duration REPEAT = Duration.ofSeconds(20);

  /** A worker that has been silent for this long may have been retired. */
  private static final Duration MEMORY = Duration.ofMinutes(5);

  private record Heard(Instant end, long atMillis) {}

  private final Node node;
  private final Map<String, Heard> workers = new ConcurrentHashMap<>();
  private final Map<String, Heard> toldVoters = new ConcurrentHashMap<>();

  Expiries(Node node) {
    this.node = node;
    node.rpc()
        .handle(
            METHOD,
            (from, body) -> {
              workers.put(from, new Heard(Json.read(body, Instant.class), Node.monotonicMillis()));
              return new byte[0];
            });
  }

  /** By name: this node's, the {@link #AUTHORITY}'s and, at a voter, the workers'. */
  Map<String, Instant> known() {
    long nowMillis = Node.monotonicMillis();
    workers.values().removeIf(heard -> nowMillis - heard.atMillis > MEMORY.toMillis());
    Map<String, Instant> all = new TreeMap<>();
    workers.forEach((name, heard) -> all.put(name, heard.end));
    all.put(node.config().name(), own());
    all.put(AUTHORITY, Validity.end(node.credentials().authority()));
    return all;
  }

  /** At a worker, tells each voter that has not lately heard of the present certificate. */
  void tellVoters() {
    if (node.config().self().voter()) {
      return;
    }
    Heard news = new Heard(own(), Node.monotonicMillis());
    for (Member voter : node.voters()) {
      Heard last = toldVoters.get(voter.name());
      if (last == null
          || !last.end.equals(news.end)
          || news.atMillis - last.atMillis > REPEAT.toMillis()) {
        toldVoters.put(voter.name(), news);
        var _ =
            node.rpc()
                .call(voter.name(), METHOD, Json.write(news.end), REPEAT)
                .whenComplete((_, failure) -> {
                  if (failure != null) {
                    toldVoters.remove(voter.name(), news);
                  }
                });
      }
    }
  }

  private Instant own() {
    return Validity.end(node.credentials().certificate());
  }
}
