package org.crosscut.site.keys;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.crosscut.base.files.Disk;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.Revoked;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Signal;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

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
  private final Path file;
  private final Map<String, Told> told = new ConcurrentHashMap<>();
  private Set<Revoked> saved = Set.of();

  Revocations(Node node) {
    this.node = node;
    credentials = node.credentials();
    file = node.path("revoked");
    try {
      saved = Set.of(Json.read(Files.readAllBytes(file), Revoked[].class));
      credentials.revoke(saved);
    } catch (NoSuchFileException _) {
      // It has heard of none.
    } catch (IOException | JacksonException e) {
      LOG.warn("cannot read {}, which the voters will send again: {}", file, e.getMessage());
    }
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
    if (!all.equals(saved)) {
      try {
        Disk.createFolder(Disk.parent(file));
        Disk.write(file, Json.write(all));
        saved = all;
        LOG.info(
            "turns away the retired nodes {}", all.stream().map(Revoked::node).sorted().toList());
      } catch (IOException e) {
        LOG.debug("cannot save {} yet", file, e);
      }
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
