package org.crosscut.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterFile.Node;
import org.crosscut.client.http.MemberChanges;
import org.crosscut.site.http.MemberList;

/** Starts the banks that join a local cluster, and stops those that leave. */
record LocalBanks(LocalCluster cluster, ClusterFolder folder, Reporter reporter) {
  private static final Duration MEETING = Duration.ofSeconds(5);

  /** Makes and starts a bank that is yet to be admitted. It takes batches already. */
  void start(String bank) {
    Admissions admissions = new Admissions(folder, reporter);
    MemberList now = admissions.checkNew(bank);
    for (String other : cluster.settings().banks()) {
      if (!other.equals(bank) && !now.knows(other)) {
        throw new Failure(
            "the admission of %s has not ended. Run 'admit' or 'leave' for it first."
                .formatted(other));
      }
    }
    try (PortBlock block = PortBlock.claimAny(cluster.settings().spec().bank().nodes())) {
      folder.locked(() -> {
        if (!cluster.settings().banks().contains(bank))
          cluster.settings().admitting(bank, block).write(folder.path());
        LocalSettings settings = cluster.settings();
        if (!cluster.file().sites().containsKey(bank))
          admissions.list(bank, settings.topology(), settings.shared(), settings.banks(), null);
        cluster.file().site(bank).all().map(Node::name).forEach(cluster::spawn);
      });
      cluster.reopenClient();
      List<String> nodes = cluster.file().site(bank).all().map(Node::name).toList();
      cluster.await(nodes, Readiness.Goal.READY, reporter);
    }
  }

  void admit(String bank) {
    start(bank);
    new Admissions(folder, reporter).admit(bank, cluster.settings().banks());
    // Its sessions with the other banks follow at once, unless one of those is out.
    Tasks.await(
        MEETING,
        () ->
            cluster.client().statuses().values().stream()
                .flatMap(Optional::stream)
                .allMatch(status -> status.unreachable().isEmpty()));
  }

  void leave(String bank) {
    Admissions admissions = new Admissions(folder, reporter);
    admissions.release(bank);
    boolean wasMember = new MemberChanges(cluster.client()).current().knows(bank);
    folder.locked(() -> {
      if (cluster.file().sites().containsKey(bank)) cluster.stopSite(bank);
      folder.relist(file -> {
        (wasMember ? cluster.settings().leaving(bank) : cluster.settings().forgetting(bank))
            .write(folder.path());
        return file.withoutBanks(bank::equals);
      });
    });
    cluster.reopenClient();
  }
}
