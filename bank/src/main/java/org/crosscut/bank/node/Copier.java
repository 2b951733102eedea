package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.crosscut.bank.standing.Copy;
import org.crosscut.base.Aborted;
import org.crosscut.base.Parallel;
import org.crosscut.base.Refusal;
import org.crosscut.base.files.Disk;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker's {@link Copy} of its district up to date between rounds. The workers have the
 * districts in the order of their names.
 */
final class Copier {
  private static final Logger LOG = LoggerFactory.getLogger(Copier.class);
  private static final Duration TICK = Duration.ofSeconds(2);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(20);

  private static final long TRUSTED_MILLIS = 10_000;

  /** A copy that no voter has vouched for so long may hold sums that have left the window. */
  private static final long KEPT_MILLIS = 60_000;

  private final Node node;
  private final Path folder;
  private long currentAtMillis = Node.monotonicMillis() - TRUSTED_MILLIS;
  private String state = "";

  Copier(Node node) {
    this.node = node;
    this.folder = node.path(BankNode.STANDING_FOLDER);
  }

  void start() throws IOException {
    Disk.deleteTree(folder);

    node.repeat("copier", TICK, () -> Parallel.alone(this::step));
  }

  private void step() {
    if (node.inRound() || Node.monotonicMillis() - currentAtMillis < TRUSTED_MILLIS) return;
    int district = node.workers().indexOf(node.config().name());
    try {
      if (Node.monotonicMillis() - currentAtMillis > KEPT_MILLIS) Disk.deleteTree(folder);
      boolean stands = district >= 0 && new Copy(this::ask).keepUp(folder, district);
      if (stands) currentAtMillis = Node.monotonicMillis();
      note(stands ? "district " + district + " stands here" : "no district stands here");
    } catch (Aborted | Refusal e) {
      LOG.debug("the copying has stopped: {}", e.getMessage());
    } catch (IOException | RuntimeException e) {
      note("rounds will be slower, since the district was not copied: " + e.getMessage());
    }
  }

  private void note(String now) {
    if (!now.equals(state)) LOG.info(now);
    state = now;
  }

  private byte[] ask(int turn, byte[] request) {
    if (node.inRound()) throw new Aborted("a round has begun");
    List<String> voters = new ArrayList<>(node.voters().stream().map(Member::name).toList());
    Collections.rotate(voters, -turn);
    return node.routes()
        .callAny(voters, VoterService.OFFERS, VoterCalls.ofOffers(0, request), CALL_LIMIT);
  }
}
