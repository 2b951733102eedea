package org.crosscut.hub.timeline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubState;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's chronicles. They stay out of the log, so that no round waits for them: each voter has
 * its own files, from level 4 on, and trades them with the others.
 *
 * <pre>
 * timelines/ROUND   Envelope("crosscut.timeline", 1, Chronicle as JSON)
 * hub.chronicle     a Chronicle as JSON     replies with the one that it was merged into
 * </pre>
 */
final class Archive {
  private static final Logger LOG = LoggerFactory.getLogger(Archive.class);
  private static final String FORMAT = "crosscut.timeline";
  private static final String TRADE = "hub.chronicle";
  private static final Duration UPKEEP = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int KEPT_IN_MEMORY = 8;
  private static final int KEPT_ON_DISK = 100;

  private final Voter<HubState, ?, ?> voter;
  private final Node node;
  private final Path folder;
  private final TreeMap<Long, Chronicle> byRound = new TreeMap<>();
  private final Set<Long> unshared = new HashSet<>();
  private final Set<Long> unsaved = new HashSet<>();

  Archive(Voter<HubState, ?, ?> voter) {
    this.voter = voter;
    node = voter.node();
    folder = node.path("timelines");
    node.rpc().handle(TRADE, (_, body) -> Json.write(learn(Json.read(body, Chronicle.class))));
    node.repeat("timelines", UPKEEP, this::upkeep);
  }

  /** From memory alone, so it never blocks. */
  synchronized Chronicle get(long round, Instant requestedAt) {
    Chronicle known = byRound.get(round);
    return known != null && known.requestedAt().equals(requestedAt)
        ? known
        : Chronicle.empty(round, requestedAt);
  }

  /** Likewise. */
  synchronized Chronicle update(long round, Instant requestedAt, UnaryOperator<Chronicle> change) {
    Chronicle before = get(round, requestedAt);
    Chronicle after = change.apply(before);
    if (!after.equals(before)) {
      byRound.put(round, after);
      unshared.add(round);
      unsaved.add(round);
    }
    return after;
  }

  /** With all that this disk and the voters in reach have of it. */
  Chronicle find(long round, Instant requestedAt) {
    trade(learn(Chronicle.empty(round, requestedAt)));
    return learn(Chronicle.empty(round, requestedAt));
  }

  private Chronicle learn(Chronicle heard) {
    Chronicle both =
        read(heard.round())
            .filter(saved -> saved.requestedAt().equals(heard.requestedAt()))
            .map(heard::merge)
            .orElse(heard);
    return update(heard.round(), heard.requestedAt(), known -> known.merge(both));
  }

  private void trade(Chronicle own) {
    byte[] body = Json.write(own);
    List<CompletableFuture<Optional<byte[]>>> calls =
        node.voterSet().allBut(node.config().name()).stream()
            .map(name ->
                node.rpc()
                    .call(name, TRADE, body, PATIENCE)
                    .handle((reply, _) -> Optional.ofNullable(reply)))
            .toList();
    calls.forEach(call -> call.join().ifPresent(reply -> learn(Json.read(reply, Chronicle.class))));
  }

  private void upkeep() {
    if (voter.level().allows(Levels.FOURTH)) {
      long over = voter.state().newestRoundOver();
      take(unsaved, over).forEach(this::save);
      List<Chronicle> news = take(unshared, Long.MAX_VALUE);
      if (voter.tenure().isPresent()) news.forEach(this::trade);
    }
    trim();
  }

  private synchronized List<Chronicle> take(Set<Long> rounds, long upTo) {
    List<Chronicle> taken =
        byRound.headMap(upTo, true).values().stream()
            .filter(each -> rounds.contains(each.round()))
            .toList();
    rounds.removeIf(round -> round <= upTo);
    return taken;
  }

  private synchronized void trim() {
    while (byRound.size() > KEPT_IN_MEMORY) {
      long oldest = byRound.pollFirstEntry().getKey();
      unsaved.remove(oldest);
      unshared.remove(oldest);
    }
  }

  private Optional<Chronicle> read(long round) {
    try {
      return Optional.of(Json.readStored(fileOf(round), FORMAT, 1, Chronicle.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | RuntimeException e) {
      LOG.warn("going on without {}: {}", fileOf(round), e.getMessage());
      return Optional.empty();
    }
  }

  /** A process that began after the round may know less than its disk. */
  private void save(Chronicle chronicle) {
    try {
      byte[] content = Envelope.seal(FORMAT, 1, Json.write(learn(chronicle)));
      Disk.createFolder(folder);
      Disk.write(fileOf(chronicle.round()), content);
      List<Path> newestFirst =
          Disk.list(folder).stream().sorted(Comparator.reverseOrder()).toList();
      for (Path old : newestFirst.stream().skip(KEPT_ON_DISK).toList()) Files.deleteIfExists(old);
    } catch (IOException e) {
      LOG.warn("cannot save the timeline of round {}: {}", chronicle.round(), e.toString());
    }
  }

  private Path fileOf(long round) {
    return folder.resolve("%012d".formatted(round));
  }
}
