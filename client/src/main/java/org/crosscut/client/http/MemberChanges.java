package org.crosscut.client.http;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.protocol.members.Contact;
import org.crosscut.site.http.MemberList;
import org.jspecify.annotations.Nullable;

/** Gives the word of each bank that there is a token for, on who is to be a member. */
public final class MemberChanges {
  private static final Request LIST = Request.get("/v1/members").withTimeout(Duration.ofSeconds(2));

  /**
   * For when none answers in that time, as on a busy host. A stopped node still refuses at once.
   */
  private static final Request PATIENT_LIST = LIST.withTimeout(Duration.ofSeconds(15));

  /** A change that lacks no other word is made by then, unless a round is running. */
  private static final Duration MOMENT = Duration.ofSeconds(3);

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final ClusterClient cluster;

  public MemberChanges(ClusterClient cluster) {
    this.cluster = cluster;
  }

  /** The list with most changes among those of the banks that answer. */
  Optional<MemberList> newest() {
    return newestOf(lists(cluster.ownBanks()).values());
  }

  private static Optional<MemberList> newestOf(Collection<MemberList> lists) {
    // A bank that has yet to be admitted lists itself, and has no changes.
    return lists.stream()
        .max(
            Comparator.comparingInt(MemberList::changes)
                .thenComparingInt(list -> -list.banks().size()));
  }

  /** The same, asking the hubs too. */
  public MemberList current() {
    return newestOf(awaitLists(ownSites()).values())
        .orElseThrow(() ->
            new Failure(
                "no site answers. The members change only on a running cluster; see 'status'."));
  }

  /**
   * Has the bank admitted, or takes back the word that it should leave.
   *
   * @param number its place in its own list of banks, if that is known
   * @return whether it is a member now; if not, other admins have yet to give their word
   */
  public boolean admit(String bank, @Nullable Integer number, Contact contact, Reporter reporter) {
    Map<String, Object> body =
        new HashMap<>(
            Map.of(
                "bank",
                bank,
                "certificate",
                contact.certificate(),
                "gateways",
                contact.gateways()));
    if (number != null) body.put("number", number);
    List<String> members = current().present();
    List<String> own = ownAmong(members);
    Tasks.map(
        own,
        member ->
            cluster
                .site(member)
                .send(Request.postJson("/v1/members/admit", body), SiteClient.PATIENCE)
                .orFail());
    // A newcomer lists itself from the start, so only its hub's word counts there.
    BooleanSupplier joined =
        () ->
            everywhere(ownSites(), list -> list.present().contains(bank))
                && (!cluster.hasToken(bank) || hearsTheHub(bank));
    return await(joined, own.equals(members), bank, "Admitting " + bank, reporter);
  }

  /** Those of these banks that have not joined, and that some own member has not admitted. */
  public List<String> unadmitted(List<String> banks) {
    MemberList now = current();
    Collection<MemberList> own = awaitLists(ownAmong(now.present())).values();
    return banks.stream()
        .filter(bank -> !now.knows(bank))
        .filter(bank ->
            own.stream()
                .anyMatch(
                    list -> list.motions().stream().noneMatch(asked -> asked.bank().equals(bank))))
        .toList();
  }

  /**
   * Has the bank leave, or takes back the word that it should join. Banks that are down are passed
   * over, since either its own word or all the others' will do.
   *
   * @return whether it is no member now; if it is, other admins have yet to give their word
   */
  public boolean leave(String bank, Reporter reporter) {
    List<String> members = current().present();
    List<String> spoken = List.copyOf(awaitLists(ownAmong(members)).keySet());
    if (spoken.isEmpty() && members.contains(bank)) {
      throw new Failure("only banks have a say, and none that there is a token for answers.");
    }
    Tasks.map(
        spoken,
        member ->
            cluster
                .site(member)
                .send(
                    Request.postJson("/v1/members/leave", Map.of("bank", bank)),
                    SiteClient.PATIENCE)
                .orFail());
    boolean enough =
        spoken.contains(bank)
            || members.stream().allMatch(member -> member.equals(bank) || spoken.contains(member));
    List<String> others = ownSites().stream().filter(site -> !site.equals(bank)).toList();
    List<String> asked = others.isEmpty() ? List.of(bank) : others;
    if (await(
        () -> everywhere(asked, list -> !list.present().contains(bank)),
        enough,
        bank,
        "Releasing " + bank,
        reporter)) return true;
    List<String> silent =
        ownAmong(members).stream().filter(member -> !spoken.contains(member)).toList();
    if (!silent.isEmpty()) {
      throw new Failure(
          "%s is still a member, and %s gave no word; see 'status'."
              .formatted(bank, String.join(", ", silent)));
    }
    return false;
  }

  /** A change waits for the running round, however long that takes. */
  private boolean await(
      BooleanSupplier done, boolean due, String bank, String doing, Reporter reporter) {
    reporter.progress(doing);
    if (Tasks.await(MOMENT, done::getAsBoolean)) return true;
    if (!due && !isBeingDecided(bank)) return done.getAsBoolean();
    boolean waitedForARound = true;
    while (waitedForARound) {
      waitedForARound =
          cluster.statuses().values().stream()
              .flatMap(Optional::stream)
              .anyMatch(status -> !status.stage().isEmpty());
      if (waitedForARound) reporter.progress(doing + ", once the running round has ended");
      if (Tasks.await(PATIENCE, done::getAsBoolean)) return true;
    }
    String impasse = current().impasse();
    if (impasse != null) throw new Failure("the word is logged, but " + impasse + ".");
    throw new Failure(
        "the word is logged, and takes effect once the hub hears the banks. See 'status', and then give this command again.");
  }

  private boolean isBeingDecided(String bank) {
    return lists(cluster.ownBanks()).values().stream()
        .flatMap(list -> list.motions().stream())
        .anyMatch(asked -> asked.bank().equals(bank) && List.of().equals(asked.waitsFor()));
  }

  private boolean everywhere(List<String> sites, Predicate<MemberList> fact) {
    Collection<MemberList> answers = lists(sites).values();
    // A site that is cut off learns of it when it is back.
    return newestOf(answers).filter(fact).isPresent()
        && lists(sites.stream().filter(this::hearsTheHub).toList()).values().stream()
            .allMatch(fact);
  }

  /** Or, of a hub, whether it publishes or hears all banks. */
  private boolean hearsTheHub(String site) {
    SiteClient client = cluster.site(site);
    return client
        .findLeader()
        .flatMap(client::status)
        .filter(status ->
            status.bank()
                ? !status.unreachable().contains(status.hub())
                : status.publishes() || status.unreachable().isEmpty())
        .isPresent();
  }

  private List<String> ownSites() {
    return cluster.file().sites().keySet().stream().filter(cluster::hasToken).toList();
  }

  private List<String> ownAmong(List<String> banks) {
    return banks.stream().filter(cluster.ownBanks()::contains).toList();
  }

  /** By site, of those that answer at once. */
  private Map<String, MemberList> lists(List<String> sites) {
    return lists(sites, LIST);
  }

  private Map<String, MemberList> awaitLists(List<String> sites) {
    Map<String, MemberList> prompt = lists(sites);
    return prompt.isEmpty() ? lists(sites, PATIENT_LIST) : prompt;
  }

  private Map<String, MemberList> lists(List<String> sites, Request request) {
    List<Optional<MemberList>> answers =
        Tasks.map(sites, site -> listAt(cluster.site(site), request));
    Map<String, MemberList> bySite = new LinkedHashMap<>();
    for (int at = 0; at < sites.size(); at++) {
      String site = sites.get(at);
      answers.get(at).ifPresent(list -> bySite.put(site, list));
    }
    return bySite;
  }

  private static Optional<MemberList> listAt(SiteClient site, Request request) {
    for (String node : site.nodes()) {
      try {
        Reply reply = site.ask(node, request);
        if (reply.succeeded()) return Optional.of(reply.as(MemberList.class));
      } catch (IOException silent) {
        // Another of its voters may answer.
      }
    }
    return Optional.empty();
  }
}
