package org.crosscut.hub.node;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.store.FileStore;
import org.crosscut.net.tls.FormerMembers;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Coordinator;
import org.crosscut.protocol.control.Custody;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.Stored;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.site.node.OutcomeKeeper;
import org.crosscut.site.node.Tenure;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the hub's leader does for its coordinator, on other threads. */
final class HubErrands extends OutcomeKeeper implements Coordinator.Errands {
  private static final Logger LOG = LoggerFactory.getLogger(HubErrands.class);

  private record Proof(AttemptId attempt, CompletableFuture<?> confirmed) {}

  private final FileStore files;
  private final Tenure<?, ?, ?> tenure;
  private final Juror juror;
  private final FormerMembers former;
  private @Nullable Proof proof;

  HubErrands(FileStore files, Tenure<?, ?, ?> tenure, Juror juror, FormerMembers former) {
    super(files, tenure);
    this.files = files;
    this.tenure = tenure;
    this.juror = juror;
    this.former = former;
  }

  @Override
  public Custody custody(AttemptId attempt, Stored stored) {
    if (proof == null || !proof.attempt.equals(attempt)) {
      List<String> names = stored.names().toList();
      proof =
          new Proof(attempt, CompletableFuture.runAsync(() -> files.confirm(names), Threads.POOL));
      var _ = proof.confirmed.whenComplete((_, _) -> tenure.wake());
    }
    return switch (proof.confirmed.state()) {
      case RUNNING -> Custody.STORING;
      case SUCCESS -> Custody.STORED;
      case FAILED, CANCELLED -> Custody.ABSENT;
    };
  }

  @Override
  public boolean hasLeft(String bank) {
    return former.isListed(bank);
  }

  @Override
  public void countVertices(RoundSpec spec) {
    Courier courier = tenure.courier();
    Threads.POOL.execute(() -> {
      try {
        long vertices =
            IntStream.range(0, spec.hub()).mapToLong(bank -> vertices(courier, bank)).sum();
        tenure.tally().limitVertices(spec.round(), vertices);
        tenure.tally().vouch(spec.round(), vertices);
      } catch (Aborted e) {
        LOG.debug("the attempt ended before all banks had counted: {}", e.getMessage());
      }
    });
  }

  @Override
  public Optional<String> unloggedRefusal(long round) {
    return juror.refusal(round).map(HubEvent.Refused::reason);
  }

  @Override
  public Optional<String> lastOverrule() {
    return tenure.lastOverrule();
  }

  @Override
  public boolean followed(long round) {
    return juror.followed(round);
  }

  private static long vertices(Courier courier, int bank) {
    return UploadHeader.decode(courier.receive(bank, UploadHeader.TOPIC)).vertices();
  }
}
