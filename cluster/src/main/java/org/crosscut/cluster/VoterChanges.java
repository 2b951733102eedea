package org.crosscut.cluster;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.net.raft.VoterChange;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.http.VoterList;

/**
 * Adds, removes and moves the voters of a running site, on a local cluster or on real hosts. A
 * command that was cut short is simply given again.
 */
public final class VoterChanges {
  /** For a change that makes no headway. A voter that starts beside a dead one needs 12 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** The voter that is to be removed may be a frozen one. */
  private static final Duration CALL_LIMIT = Duration.ofSeconds(10);

  private final LocalCluster cluster;
  private final ClusterFolder folder;
  private final Reporter reporter;

  public VoterChanges(LocalCluster cluster, Reporter reporter) {
    this.cluster = cluster;
    this.folder = cluster.folder();
    this.reporter = reporter;
  }

  /** The voter that has its keys, and is yet to be {@linkplain #seat seated}. */
  public Optional<Member> newcomer(String site) {
    VoterFiles files = filesOf(site);
    return files.newcomer().map(name -> memberOf(files, name));
  }

  /**
   * On a local cluster: makes, starts and seats a voter, or the newcomer if there is one. Returns
   * its name.
   */
  public String addHere(String site) {
    VoterFiles files = filesOf(site);
    if (files.newcomer().isEmpty()) requireRoom(site);
    String name;
    try (PortBlock block = PortBlock.claimAny(1)) {
      folder.locked(() -> makeHere(files, block));
      name = files.newcomer().orElseThrow();
      cluster.reopenClient();
      cluster.launch(name);
      cluster.await(List.of(name), Readiness.Goal.LISTENING, reporter);
    }
    seat(name);
    return name;
  }

  private void makeHere(VoterFiles files, PortBlock block) {
    if (files.newcomer().isPresent()) return;
    LocalSettings settings = LocalSettings.read(folder.path());
    List<String> listed = cluster.nodes();
    Predicate<Member> isNew = node -> node.voter() && !listed.contains(node.name());
    if (settings.topology().members(files.site()).stream().noneMatch(isNew)) {
      files.begin();
      settings = settings.joining(files.site(), 1, true, block);
      settings.write(folder.path());
    }
    files.make(
        settings.topology().members(files.site()).stream().filter(isNew).findFirst().orElseThrow());
  }

  /** Makes the keys and settings of a voter on a real host. */
  public Member makeOn(String site, String host) {
    HostList.checkHost(host);
    VoterFiles files = filesOf(site);
    requireRoom(site);
    folder.locked(() -> files.make(NewWorkers.place(folder, site, List.of(host), true).getFirst()));
    return newcomer(site).orElseThrow();
  }

  /** Has a newcomer that runs copy the site's data, however long that takes, and then count. */
  public void seat(String name) {
    SiteClient site = siteOf(name);
    BooleanSupplier copies =
        () ->
            site.status(name).filter(status -> status.troubles().isEmpty()).isPresent()
                && votersOf(site).all().contains(name);
    VoterSet committed = pursue(site, "add", name, copies);
    folder.locked(() -> filesOf(site.site()).record(committed));
    Tasks.await(
        PATIENCE,
        () ->
            site.findLeader()
                .flatMap(site::status)
                .filter(leader -> leader.vouchesFor(name))
                .isPresent());
  }

  /** Removes a voter, dead or alive, or gives up a newcomer. Returns those that stay. */
  public List<String> remove(String name) {
    SiteClient site = siteOf(name);
    VoterFiles files = filesOf(site.site());
    VoterSet before = votersOf(site);
    refuseIfAny(new VoterChange(VoterChange.Kind.REMOVE, name).refusalBy(before));
    folder.locked(() -> files.setLeaving(name, true));
    VoterSet after =
        before.all().contains(name) ? pursue(site, "remove", name, () -> false) : before;
    forget(files, name, after);
    return after.voters();
  }

  private void forget(VoterFiles files, String name, VoterSet committed) {
    if (isLocal()) cluster.stop(name);
    folder.locked(() -> {
      files.record(committed);
      files.unlist(name);
    });
    cluster.reopenClient();
  }

  /** On a local cluster: restarts a voter on other ports, with its data. */
  public void moveHere(String name) {
    VoterFiles files = filesOf(siteOf(name).site());
    try (PortBlock block = PortBlock.claimAny(1)) {
      cluster.stop(name);
      folder.locked(() -> {
        LocalSettings settings = LocalSettings.read(folder.path()).moving(name, block);
        settings.write(folder.path());
        files.move(settings.topology().member(name));
      });
      cluster.reopenClient();
      cluster.start(name, reporter);
    }
  }

  /** Writes the settings and certificate of a stopped voter for another real host. */
  public Member moveTo(String name, String host) {
    HostList.checkHost(host);
    SiteClient site = siteOf(name);
    VoterFiles files = filesOf(site.site());
    if (site.status(name).isPresent())
      throw new Failure(name + " is still running. Stop it on its host first.");
    Member old = memberOf(files, name);
    folder.locked(() -> {
      int port = NewWorkers.place(folder, site.site(), List.of(host), true).getFirst().httpPort();
      files.move(Topology.moved(old, host, port));
    });
    return memberOf(files, name);
  }

  /** The voters of whose change a command has not seen the end. They may never get ready. */
  List<String> inDoubt() {
    return allFiles()
        .flatMap(files -> Stream.concat(files.newcomer().stream(), files.leaving().stream()))
        .toList();
  }

  /** Seats those that were being added, and unlists those that turn out to be removed. */
  void settle() {
    for (VoterFiles files : allFiles().toList()) {
      for (String name : files.leaving()) {
        if (votersOf(siteOf(name)).voters().contains(name))
          folder.locked(() -> files.setLeaving(name, false));
        else remove(name);
      }
      files.newcomer().ifPresent(this::seat);
    }
  }

  private VoterSet pursue(SiteClient site, String verb, String name, BooleanSupplier makesHeadway) {
    Request request =
        Request.postJson("/v1/voters/" + verb, Map.of("node", name)).withTimeout(CALL_LIMIT);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      VoterList list = listIn(site.send(request));
      String awaited = list.waitingFor();
      if (awaited == null) return list.voting();
      reporter.progress(awaited);
      if (makesHeadway.getAsBoolean()) deadline = System.nanoTime() + PATIENCE.toNanos();
      if (System.nanoTime() - deadline > 0) {
        throw new Failure(
            "cannot %s %s yet: %s. See 'status', and then run this again."
                .formatted(verb, name, awaited));
      }
    }
  }

  private void requireRoom(String site) {
    refuseIfAny(
        new VoterChange(VoterChange.Kind.ENROL, "")
            .refusalBy(votersOf(cluster.client().site(site))));
  }

  private static void refuseIfAny(Optional<String> reason) {
    if (reason.isPresent()) throw new Failure(reason.get() + ". Nothing was changed.");
  }

  private static VoterSet votersOf(SiteClient site) {
    return listIn(site.send(Request.get("/v1/voters").withTimeout(CALL_LIMIT))).voting();
  }

  private static VoterList listIn(Reply reply) {
    return reply.orFail().as(VoterList.class);
  }

  private Member memberOf(VoterFiles files, String name) {
    if (!Files.exists(folder.config(name)))
      throw new Failure(
          "copy the settings of %s back, as %s.".formatted(name, folder.config(name)));
    return Objects.requireNonNull(files.members().get(name));
  }

  private SiteClient siteOf(String voter) {
    cluster.reopenClient();
    SiteClient site = cluster.client().site(cluster.client().file().siteOf(voter));
    if (!site.nodes().contains(voter))
      throw new Failure(voter + " is a worker. See 'retire' and 'add-workers'.");
    return site;
  }

  private VoterFiles filesOf(String site) {
    cluster.client().site(site);
    SiteKeys.requireAuthority(folder, site);
    return new VoterFiles(folder, site);
  }

  private Stream<VoterFiles> allFiles() {
    return ClusterFile.read(folder.path()).sites().keySet().stream()
        .map(site -> new VoterFiles(folder, site));
  }

  private boolean isLocal() {
    return cluster.client().file().link() != null;
  }
}
