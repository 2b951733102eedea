package org.crosscut.hub.groups;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.groups.Slip;
import org.crosscut.site.http.Opened;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where the banks' leaders ask the hub's for their groups. Each gets only its own pages. */
final class Counter {
  private static final Logger LOG = LoggerFactory.getLogger(Counter.class);

  /** Further wants are dropped, and so asked again. */
  private static final int MOST_ANSWERS_AT_ONCE = 256;

  private record Part(Clustering clustering, int number, int bank) {}

  private final Voter<HubState, ?, ?> voter;
  private final Map<Integer, Slip.Want> waiting = new ConcurrentHashMap<>();
  private final Semaphore answers = new Semaphore(MOST_ANSWERS_AT_ONCE);

  /** By site, since a bank asks for a part's pieces one after another. */
  private final Map<Integer, Opened<Part, byte[]>> parts = new ConcurrentHashMap<>();

  private volatile @Nullable Inventory stock;

  Counter(Voter<HubState, ?, ?> voter) {
    this.voter = voter;
    voter.gateway().onPost(this::hear);
  }

  private void hear(int site, byte[] body) {
    if (Slip.decode(body) instanceof Slip.Want want) {
      waiting.put(site, want);
      answerSoon(site, want);
    }
  }

  void answerWaiting() {
    waiting.forEach(this::answerSoon);
  }

  private void answerSoon(int site, Slip.Want want) {
    if (!answers.tryAcquire()) return;
    Threads.POOL.execute(() -> {
      try {
        Slip answer = answer(site, want);
        if (answer == null) return;
        waiting.remove(site, want);
        voter.gateway().post(site, answer.encode());
      } catch (Aborted | Unavailable e) {
        LOG.info("a bank must ask again for its groups: {}", e.getMessage());
        stock = null;
      } finally {
        answers.release();
      }
    });
  }

  /** Null while it cannot tell. */
  private @Nullable Slip answer(int site, Slip.Want want) {
    Clustering latest = voter.state().latest().orElse(null);
    if (latest == null || latest.manifest().id() != want.round() || !voter.log().caughtUp())
      return null;
    Grouped groups = latest.files().groups();
    int bank = latest.manifest().banks().indexOf(voter.node().consortium().nameOf(site));
    if (groups == null || bank < 0)
      return new Slip.Failure(want.round(), "the hub has lost its sample");
    if (groups.reason() != null) return new Slip.Failure(want.round(), groups.reason());
    if (groups.state() == Grouped.State.PENDING || voter.state().open().isPresent()) return null;
    byte[] part =
        parts
            .computeIfAbsent(site, _ -> new Opened<>(this::read))
            .get(new Part(latest, want.part(), bank));
    if (part.length == 0)
      return new Slip.Failure(want.round(), "the hub has lost this bank's part");
    int end = Math.min(part.length, want.offset() + Slip.PIECE_BYTES);
    return new Slip.Piece(want, part.length, Arrays.copyOfRange(part, want.offset(), end));
  }

  /** Empty if it is lost for good. */
  private byte[] read(Part part) {
    Grouped groups = Objects.requireNonNull(part.clustering.files().groups());
    if (part.number == 0) return voter.files().read(groups.files().getFirst());
    String sample = Objects.requireNonNull(groups.sample());
    String file = Piecework.file(part.number - 1);
    Inventory known = stock;
    if (known == null || !known.sample().equals(sample) || !known.has(file)) {
      known =
          Inventory.take(voter.node(), sample, voter.tenure().map(Tenure::down).orElse(List.of()));
      stock = known;
    }
    return known.has(file) || !known.silent().isEmpty()
        ? known.read(voter.node(), file, 1 + part.bank)
        : new byte[0];
  }
}
