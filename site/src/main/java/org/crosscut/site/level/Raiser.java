package org.crosscut.site.level;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.crosscut.base.Levels;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At the log's leader, raises the site's level to the newest that all of its nodes offer. It waits
 * for one that is down, which could otherwise not come back as it is. An empty {@code site.levels}
 * call returns the callee's {@link Levels}, as JSON.
 */
public final class Raiser {
  /** In a restored data folder, until the log has a hold: the backup may be from before one. */
  public static final String HOLD_FILE = "level.hold";

  private static final Logger LOG = LoggerFactory.getLogger(Raiser.class);
  private static final String METHOD = "site.levels";
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final long ASK_AGAIN_MILLIS = 1000;
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  private final Node node;
  private final ReplicatedLog log;
  private final SiteLevel level;
  private volatile List<String> awaited = List.of();
  private long dueMillis = Node.monotonicMillis();

  private boolean owesHold;

  private Raiser(Node node, ReplicatedLog log, SiteLevel level) {
    owesHold = Files.exists(node.path(HOLD_FILE));
    this.node = node;
    this.log = log;
    this.level = level;
  }

  /** Has a voter or a worker say what it offers. */
  public static void answer(Node node) {
    Levels least = new Levels(Levels.OFFERED.oldest(), Levels.OFFERED.oldest());
    node.rpc()
        .handle(
            METHOD,
            (_, _) -> Json.write(Files.exists(node.path(HOLD_FILE)) ? least : Levels.OFFERED));
  }

  public static Raiser start(Node node, ReplicatedLog log, SiteLevel level) {
    Raiser raiser = new Raiser(node, log, level);
    node.own(
        Threads.repeat(
            "level",
            () -> level.logged() < Levels.OFFERED.newest() ? PAUSE : PAUSE.multipliedBy(20),
            raiser::step));
    node.troubles().watch("version", raiser::trouble);
    node.credentials().handshakes().greetAt(raiser::spoken);
    return raiser;
  }

  /** At the leader: the nodes that are silent or offer less than it does, until the level is up. */
  public List<String> awaited() {
    return awaited;
  }

  /** A voter that is behind has only a level that the site once had, which must bar nobody. */
  private int spoken() {
    return log.isAbreast() && level.trouble().isEmpty() ? level.logged() : 0;
  }

  private Optional<String> trouble() {
    return log.isAbreast() ? level.trouble() : Optional.empty();
  }

  private void hold() {
    try {
      log.appendControl(level.holdingRestored()).join();
      Files.deleteIfExists(node.path(HOLD_FILE));
      Disk.sync(Disk.parent(node.path(HOLD_FILE)));
      owesHold = false;
    } catch (CompletionException | IOException e) {
      LOG.debug("the hold of a restored level is not yet complete: {}", e.toString());
    }
  }

  private void step() {
    if (owesHold) {
      if (isCurrent()) hold();
      return;
    }
    // Not isLeader, which is false for as long as the level is below those on offer.
    if (level.logged() >= Levels.OFFERED.newest()
        || !log.leader().equals(Optional.of(node.config().name()))) {
      awaited = List.of();
    } else if (isCurrent() && Node.monotonicMillis() >= dueMillis) {
      int common = newestOfAll();
      dueMillis = Node.monotonicMillis() + ASK_AGAIN_MILLIS;
      if (common > level.logged() && !level.isHeld()) raise(common);
      trouble().ifPresent(log::giveWay);
    }
  }

  /**
   * A new leader may have yet to apply a hold, and a void rise would still turn older nodes away.
   */
  private boolean isCurrent() {
    return log.isAbreast();
  }

  private int newestOfAll() {
    Map<String, CompletableFuture<Integer>> offers = new TreeMap<>();
    node.members().stream()
        .map(Member::name)
        .filter(name -> !name.equals(node.config().name()) && !node.credentials().isRetired(name))
        .forEach(name -> offers.put(name, newestOf(name)));
    int own = Levels.OFFERED.newest();
    offers.values().removeIf(offer -> offer.join() >= own);
    awaited = List.copyOf(offers.keySet());
    int common = offers.values().stream().mapToInt(CompletableFuture::join).min().orElse(own);
    return Math.max(common, Levels.OFFERED.oldest());
  }

  private CompletableFuture<Integer> newestOf(String name) {
    return node.rpc()
        .call(name, METHOD, new byte[0], CALL_LIMIT)
        .thenApply(reply -> Json.read(reply, Levels.class).newest())
        .exceptionally(_ -> 0);
  }

  private void raise(int to) {
    try {
      log.appendControl(SiteLevel.raising(to)).join();
      LOG.info("the site is at level {}", level.current());
    } catch (CompletionException e) {
      LOG.info("level {} is not yet logged: {}", to, e.toString());
    }
  }
}
