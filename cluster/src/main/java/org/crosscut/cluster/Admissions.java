package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.MemberChanges;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.protocol.members.Contact;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.MemberList;
import org.jspecify.annotations.Nullable;

/**
 * Changes a running cluster's members, and keeps its folder in step. Each step can be taken again,
 * so a command that was cut short is simply given once more.
 */
public final class Admissions {
  private final ClusterFolder folder;
  private final Reporter reporter;

  public Admissions(ClusterFolder folder, Reporter reporter) {
    this.folder = folder;
    this.reporter = reporter;
  }

  /** Refuses a name that the running cluster could not admit, before anything is made for it. */
  MemberList checkNew(String bank) {
    try (ClusterClient client = ClusterClient.open(folder.path())) {
      MemberList now = new MemberChanges(client).current();
      if (now.knows(bank) && !now.present().contains(bank)) {
        throw new Failure(bank + " has left. A bank that comes back needs a new name.");
      }
      if (!now.knows(bank)) {
        Topology.checkBanks(
            Stream.concat(now.banks().stream().map(MemberList.Bank::name), Stream.of(bank))
                .toList());
        if (bank.equalsIgnoreCase(NodeConfig.STANDBY))
          throw new Failure("\"%s\" is the name of a hub.".formatted(bank));
      }
      return now;
    }
  }

  /**
   * Lists a bank on real hosts in cluster.json, or puts its entry right.
   *
   * @param topology from the cluster's list of hosts, with the bank's lines
   * @param certificate of its authority. Without one, its keys are made here.
   * @return whether its keys were made
   */
  public boolean list(String bank, Topology topology, @Nullable Path certificate) {
    topology.requireSite(bank);
    MemberList now = checkNew(bank);
    List<String> joined = now.banks().stream().map(MemberList.Bank::name).toList();
    if (Collections.indexOfSubList(topology.banks(), joined) != 0) {
      throw new Failure(
          "the list must begin with all banks that have ever joined, in their order: %s."
              .formatted(String.join(", ", joined)));
    }
    ClusterFile file = ClusterFile.read(folder.path());
    if (file.sites().containsKey(bank) && !file.site(bank).token().isBlank()) return false;
    boolean isOwn = certificate == null && !file.sites().containsKey(bank);
    if (isOwn
        && !file.sites().keySet().stream()
            .allMatch(site -> Files.isDirectory(folder.authority(site)))) {
      throw new Failure(
          "name the certificate that %s has sent, with --certificate.".formatted(bank));
    }
    folder.locked(() -> {
      NodeConfig like =
          NewWorkers.configs(folder, file.nodes())
              .findFirst()
              .orElseThrow(() ->
                  new Failure(
                      "a node.json is needed in %s, and there is none. Copy one back."
                          .formatted(folder.path())));
      list(bank, topology, NewSite.settingsOf(like), isOwn ? topology.banks() : null, certificate);
    });
    return isOwn;
  }

  /**
   * The lock must be held.
   *
   * @param banks all that have ever joined, if the bank's keys are to be made here
   */
  void list(
      String bank,
      Topology topology,
      ClusterFolder.Settings settings,
      @Nullable List<String> banks,
      @Nullable Path certificate) {
    try {
      ClusterFile others = ClusterFile.read(folder.path()).withoutBanks(bank::equals);
      for (ClusterFile.Node node : folder.writeSite(bank, topology, settings, null).nodes()) {
        if (others.nodes().stream().anyMatch(other -> Objects.equals(other.url(), node.url()))) {
          throw new Failure(
              "another node is at %s. Put the lines of %s last in the list, under a line \"joined:\"."
                  .formatted(node.url(), bank));
        }
      }
      if (certificate != null) KeyFolders.copyAuthority(certificate, folder.certificate(bank));
      SiteTokens tokens = banks == null ? null : NewSite.makeKeys(folder, bank, topology, banks);
      folder.relist(
          file -> file.withSite(bank, folder.writeSite(bank, topology, settings, tokens)));
      SiteKeys.trust(folder, List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Gives the word of this folder's banks for one that cluster.json lists.
   *
   * @param listed all banks in the list of hosts, if that is at hand
   * @return whether it is a member now
   */
  public boolean admit(String bank, @Nullable List<String> listed) {
    try (ClusterClient client = ClusterClient.open(folder.path())) {
      MemberChanges changes = new MemberChanges(client);
      Integer number = changes.current().knows(bank) ? null : numberOf(bank, listed, changes);
      List<Contact.Address> gateways =
          client.file().site(bank).nodes().stream().map(Admissions::gateway).toList();
      Contact contact = new Contact(KeyFolders.textOfAuthority(folder.certificate(bank)), gateways);
      return changes.admit(bank, number, contact, reporter);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A bank can work only under its place in the list by which its settings were made. */
  private @Nullable Integer numberOf(
      String bank, @Nullable List<String> listed, MemberChanges changes) {
    List<String> own = folder.listedBanks(bank).orElse(listed);
    if (own == null) return null;
    List<String> before = before(bank, own);
    String remedy =
        "make %s anew: stop its nodes, delete their data, run 'crosscut leave DIR %1$s', and begin its admission again"
            .formatted(bank);
    if (listed != null && !before.equals(before(bank, listed))) {
      throw new Failure(
          "the settings of %s were made by a list that had %s before it. Put that list back, or %s."
              .formatted(bank, String.join(", ", before), remedy));
    }
    List<String> awaited = changes.unadmitted(before);
    if (!awaited.isEmpty()) {
      throw new Failure(
          "banks join in the order of the list, which has %s before %s. Admit %1$s first, or list %2$s first and %s."
              .formatted(String.join(", ", awaited), bank, remedy));
    }
    return before.size();
  }

  private static List<String> before(String bank, List<String> banks) {
    return banks.stream().takeWhile(other -> !other.equals(bank)).toList();
  }

  private static Contact.Address gateway(ClusterFile.Node voter) {
    URI url = URI.create(Objects.requireNonNull(voter.url()));
    return new Contact.Address(
        url.getHost().replaceAll("[\\[\\]]", ""), Topology.gatewayPort(url.getPort()));
  }

  /**
   * Gives their word that the bank should leave, or not join after all.
   *
   * @return whether it is no member now. It is then for {@link #unlist}.
   */
  public boolean release(String bank) {
    try (ClusterClient client = ClusterClient.open(folder.path())) {
      MemberChanges changes = new MemberChanges(client);
      MemberList now = changes.current();
      if (!client.banks().contains(bank) && !now.knows(bank)) {
        throw new Failure(
            "there is no bank %s. The members are %s."
                .formatted(bank, String.join(", ", now.present())));
      }
      boolean left = changes.leave(bank, reporter);
      // An applicant lists itself, and may yet be admitted.
      if (left
          && now.knows(bank)
          && changes.current().banks().stream()
              .anyMatch(each -> each.left() && each.name().equals(bank))) {
        folder.locked(() -> SiteKeys.noteDeparture(folder, bank));
      }
      return left;
    }
  }

  /** Takes a bank out of cluster.json, unless the folder is that bank's alone. */
  public void unlist(String bank) {
    folder.locked(() ->
        folder.relist(file -> {
          ClusterFile rest = file.withoutBanks(bank::equals);
          return rest.sites().values().stream().allMatch(site -> site.token().isBlank())
              ? file
              : rest;
        }));
  }
}
