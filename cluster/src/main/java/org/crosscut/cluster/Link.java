package org.crosscut.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.net.link.LinkConfig;
import org.crosscut.net.link.LinkControl;
import org.crosscut.net.link.LinkProcess;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig.Address;

/** A local cluster's running link process, with sites by name. */
public final class Link {
  /** Stands for the link process wherever a node's name can. */
  public static final String NAME = "link";

  private final Path folder;
  private final Map<Integer, String> sites;
  private final LinkControl control;

  Link(Path folder, LocalSettings settings) {
    this.folder = folder;
    sites = settings.sitesByNumber();
    control = new LinkControl(settings.link().socket(), settings.linkToken());
  }

  static LinkProcess start(Path folder) throws IOException {
    LocalSettings settings = LocalSettings.read(folder);
    return LinkProcess.start(
        new LinkConfig(
            settings.link().port(),
            settings.linkToken(),
            () -> sites(LocalSettings.read(folder)),
            settings.spec().wanMbps(),
            folder.resolve(NAME).resolve("timeline")));
  }

  private static Map<Integer, LinkConfig.Site> sites(LocalSettings settings) {
    Map<String, List<Address>> gateways = settings.topology().gateways();
    List<String> turns =
        Stream.concat(settings.spec().sites().stream(), settings.banks().stream())
            .distinct()
            .toList();
    Map<Integer, LinkConfig.Site> sites = new HashMap<>();
    settings
        .sitesByNumber()
        .forEach((number, name) ->
            sites.put(
                number,
                new LinkConfig.Site(
                    turns.indexOf(name),
                    gateways.getOrDefault(name, List.of()).stream()
                        .map(Address::socket)
                        .toList())));
    return sites;
  }

  /** The bytes that crossed the links during a round, if the link process can say. */
  public static OptionalLong observedBytes(Path folder, Manifest round) {
    Instant end = round.finishedAt();
    if (end == null || !LocalSettings.exist(folder)) {
      return OptionalLong.empty();
    }
    try (LocalCluster cluster = LocalCluster.at(folder, Lifetime.DETACHED)) {
      return cluster.isRunning(NAME)
          ? OptionalLong.of(cluster.link().control.bytesBetween(round.requestedAt(), end))
          : OptionalLong.empty();
    } catch (IOException silent) {
      return OptionalLong.empty();
    }
  }

  /** Stops all traffic between a site and the others. Its clients still reach it. */
  public void cut(String site) {
    try {
      control.cut(number(site));
    } catch (IOException e) {
      throw silent(e);
    }
  }

  public void heal(String site) {
    try {
      control.heal(number(site));
    } catch (IOException e) {
      throw silent(e);
    }
  }

  public List<String> cutSites() {
    try {
      return control.cutSites().stream().filter(sites::containsKey).map(sites::get).toList();
    } catch (IOException e) {
      throw silent(e);
    }
  }

  /** The same, of a process that may be too busy to answer while many banks call each other. */
  List<String> awaitCutSites(Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      try {
        return cutSites();
      } catch (Failure silent) {
        if (!Tasks.await(Duration.ofNanos(deadline - System.nanoTime()), this::answers))
          throw silent;
      }
    }
  }

  /** For the questions that take site numbers. */
  public LinkControl control() {
    return control;
  }

  boolean answers() {
    try {
      control.cutSites();
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  private int number(String site) {
    ClusterFile.read(folder).site(site);
    return sites.keySet().stream()
        .filter(number -> site.equals(sites.get(number)))
        .findFirst()
        .orElseThrow();
  }

  private static Failure silent(IOException cause) {
    return new Failure("the link process does not answer: " + cause.getMessage(), cause);
  }
}
