package org.crosscut.site.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.crosscut.base.codec.Envelope;
import org.crosscut.net.raft.Machine;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Decider;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.site.team.Needs;
import org.crosscut.site.team.Phase;

/**
 * What makes a voter a bank's or the hub's. The leader briefs each rank, the ranks run their {@link
 * Computation}, and the leader concludes from their results.
 *
 * @param <S> the replicated state for rounds
 * @param <E> its events
 * @param <R> what the site's computation yields
 */
public interface Role<S extends SiteState, E, R> extends Machine {
  /** Accounts that are sure to be vertices: those of any bank, and the site's own among them. */
  record Vertices(long all, long own) {}

  RoundState<S> rounds();

  /** Unless a role knows better, each file of its checkpoint is one envelope. */
  @Override
  default void verify(Path file) throws IOException {
    Envelope.check("the file", Files.readAllBytes(file));
  }

  @Override
  default Map<String, String> traits() {
    Map<String, String> traits = new HashMap<>();
    for (Clustering each : rounds().get().clusterings()) {
      traits.put(
          "clustering " + each.manifest().id(), String.valueOf(each.manifest().requestedAt()));
    }
    return traits;
  }

  /** Changes, in a backup of the data folder, whatever must differ from a running voter's. */
  default void amendBackup(Path data) throws IOException {}

  /** The log entry that {@link #apply} turns back into the event. */
  byte[] entry(E event);

  /** Completes with whether the leader may propose the event. It must not block. */
  default CompletableFuture<Boolean> allows(E event) {
    return CompletableFuture.completedFuture(true);
  }

  /** The logic of a new leader, with whatever effects only its kind of site has. */
  Decider<S> decider(Tenure<S, E, R> tenure, FileStore files, long nowMillis);

  /** What a round on this many accounts asks of the site. It must be quick. */
  Needs needs(RoundSpec spec, long accounts);

  /** That of a rank's stage, in a round on this many accounts. */
  Phase phaseOf(String stage, long accounts);

  /** What a quick look at the site's data shows of an open round's graph, with no team. */
  default Vertices sureVertices(long round) {
    return new Vertices(0, 0);
  }

  /** At the leader: what the rank needs to begin. It is the same whenever it is asked for. */
  byte[] brief(Voter<S, E, R> voter, RoundSpec spec, int rank);

  /** At the leader, once every rank has finished: stores the attempt's files. */
  R conclude(Voter<S, E, R> voter, RoundSpec spec, List<byte[]> resultsByRank);
}
