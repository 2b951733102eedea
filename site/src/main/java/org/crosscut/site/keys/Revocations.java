package org.crosscut.site.keys;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.Revoked;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Signal;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Hearsay;
import org.crosscut.site.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the news of retired nodes from any one voter whose key folder has it. A voter tells its
 * site's nodes of all that it knows, and a leader tells other sites of its own site's. Each node
 * keeps what it has heard in the file {@code revoked}. Without retired nodes, nothing is sent.
 *
 * <pre>
 * site.revoked   a JSON array of {@link Revoked}, as the file is; only voters may call
 * </pre>
 */
public final class Revocations {
  private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);
  private static final String METHOD = "site.revoked";
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(5);

  /** For a node or site that has lost its disk, or the message. */
  private static final long REPEAT_MILLIS = 60_000;

  private record Told(int count, long atMillis) {}

  private final Node node;
  private final Credentials credentials;
  private final Hearsay<Revoked> file;
  private final Map<String, Told> told = new ConcurrentHashMap<>();

  Revocations(Node node) {
    this.node = node;
    credentials = node.credentials();
    file = new Hearsay<>(node.path("revoked"));
    credentials.revoke(file.read(Revoked[].class));
  }

  void start() {
    node.rpc().handle(METHOD, this::learn);
    node.repeat("revocations", PAUSE, this::spread);
  }

  /**
   * Tells each connected site what is news to it. That cannot wait for a signal, which a bank may
   * not send for as long as a round lasts.
   */
  public void announce(IntPredicate connected, BiConsumer<Integer, Signal> send) {
    List<String> own = credentials.retired();
    if (own.isEmpty()) return;
    for (int site : credentials.sites()) {
      if (site != credentials.site()
          && connected.test(site)
          && isDue("site " + site, own.size(), Long.MAX_VALUE)) {
        send.accept(site, new Signal.Retired(own));
      }
    }
  }

  /** Takes any signal from another site, and returns what that site is due to hear in turn. */
  public Optional<Signal> hear(int site, Signal signal) {
    if (signal instanceof Signal.Retired(List<String> names)) {
      names.forEach(name -> credentials.revoke(site, name));
    }
    List<String> own = credentials.retired();
    return isDue("site " + site, own.size(), REPEAT_MILLIS)
        ? Optional.of(new Signal.Retired(own))
        : Optional.empty();
  }

  private byte[] learn(String from, byte[] body) {
    if (node.voters().stream().noneMatch(voter -> voter.name().equals(from))) {
      throw new IllegalArgumentException(from + " is not a voter");
    }
    credentials.revoke(List.of(Json.read(body, Revoked[].class)));
    return new byte[0];
  }

  private void spread() {
    Set<Revoked> all = credentials.revoked();
    for (Member other : node.config().self().voter() ? node.members() : List.<Member>of()) {
      if (isDue(other.name(), all.size(), REPEAT_MILLIS)) {
        var _ =
            node.rpc()
                .call(other.name(), METHOD, Json.write(all), CALL_LIMIT)
                .exceptionally(_ -> {
                  told.remove(other.name());
                  return new byte[0];
                });
      }
    }
    if (file.save(all)) {
      LOG.info(
          "turns away the retired nodes {}", all.stream().map(Revoked::node).sorted().toList());
    }
  }

  /** Whether to tell someone now of so many nodes. It then counts as told. */
  private boolean isDue(String whom, int count, long repeatMillis) {
    Told now = new Told(count, Node.monotonicMillis());
    Told last = told.get(whom);
    boolean due =
        count > 0
            && (last == null || last.count != count || now.atMillis - last.atMillis > repeatMillis);
    if (due) {
      told.put(whom, now);
    }
    return due;
  }
}
