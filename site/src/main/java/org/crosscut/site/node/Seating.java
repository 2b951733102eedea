package org.crosscut.site.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.net.gateway.Card;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.net.raft.VoterChange;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.protocol.members.Contact;
import org.crosscut.site.NodeConfig.Member;

/**
 * Changes a site's voters, and keeps a voter's node in step with its log's set. The log sees to its
 * own entries and checkpoints. Stored files lie beside it, so a change waits for them here.
 *
 * <pre>
 * site.stocked   empty  →  what the callee still lacks, in UTF-8, or nothing
 * </pre>
 */
public final class Seating {
  private static final String STOCKED = "site.stocked";
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  private final Node node;
  private final Voter<?, ?, ?> voter;
  private final Map<String, Long> leftMillis = new ConcurrentHashMap<>();
  private List<Member> carded = List.of();
  private int revokedCount;

  Seating(Node node, Voter<?, ?, ?> voter) {
    this.node = node;
    this.voter = voter;
  }

  void start() {
    node.rpc().handle(STOCKED, (_, _) -> lack().getBytes(UTF_8));
    voter.gateway().onCard(node.consortium().whereabouts()::hear);
  }

  /** Is called in each of the voter's steps. */
  void follow(long nowMillis) {
    ReplicatedLog log = voter.log();
    VoterSet before = node.voterSet();
    VoterSet now = log.voters();
    if (!now.equals(before)) {
      before.all().stream()
          .filter(now.removed()::contains)
          .forEach(name -> leftMillis.put(name, nowMillis));
      node.directory().seat(now);
      carded = List.of();
    }
    if (!carded.equals(node.members())) showCard(now);
    if (now.removed().size() > revokedCount) log.committedVoters().ifPresent(this::revokeRemoved);
    if (log.isRemoved()) node.noteRemoved();
  }

  /**
   * The other voters, and those that have left so lately that they may still hold a {@link Lease}.
   */
  List<String> leaseHolders(long nowMillis) {
    leftMillis.values().removeIf(millis -> nowMillis - millis > Lease.MILLIS);
    return Stream.concat(
            node.voterSet().allBut(node.config().name()).stream(), leftMillis.keySet().stream())
        .toList();
  }

  /**
   * Takes the next step toward making that node a voter, and says what is still awaited.
   *
   * @throws Refusal if it cannot become one
   */
  public Optional<String> add(String name) {
    VoterChange enrolment = new VoterChange(VoterChange.Kind.ENROL, name);
    VoterSet now = currentUnlessRefused(enrolment);
    if (node.directory().findVoter(name).isEmpty())
      return Optional.of("waiting for " + name + " to call " + node.config().name());
    if (!now.all().contains(name))
      return pursue(enrolment).or(() -> Optional.of(name + " is enrolled"));
    Optional<String> lack = now.counted().contains(name) ? Optional.empty() : lackOf(name).join();
    return lack.or(() -> pursue(new VoterChange(VoterChange.Kind.PROMOTE, name)));
  }

  /** The same for removing one. */
  public Optional<String> remove(String name) {
    VoterChange removal = new VoterChange(VoterChange.Kind.REMOVE, name);
    VoterSet now = currentUnlessRefused(removal);
    if (!now.all().contains(name) && !now.removed().contains(name))
      throw new Refusal(name + " is no voter of " + node.config().site());
    if (now.voters().contains(name)) {
      List<CompletableFuture<Optional<String>>> asked =
          now.voters().stream().filter(other -> !other.equals(name)).map(this::lackOf).toList();
      List<String> lacks = asked.stream().flatMap(answer -> answer.join().stream()).toList();
      if (2 * lacks.size() >= asked.size())
        return Optional.of(
            "most of the voters that stay must be ready, but " + String.join(", and ", lacks));
    }
    return pursue(removal);
  }

  private VoterSet currentUnlessRefused(VoterChange change) {
    voter.log().awaitCurrent();
    VoterSet now = voter.log().voters();
    Optional<String> refusal = change.refusalBy(now);
    if (refusal.isPresent()) throw new Refusal(refusal.get());
    return now;
  }

  private Optional<String> pursue(VoterChange change) {
    try {
      return voter.log().pursue(change).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Unavailable cause ? cause : e;
    }
  }

  private CompletableFuture<Optional<String>> lackOf(String name) {
    return node.rpc()
        .call(name, STOCKED, new byte[0], CALL_LIMIT)
        .handle((reply, _) -> reply == null ? "does not answer" : new String(reply, UTF_8))
        .thenApply(lack -> lack.isEmpty() ? Optional.empty() : Optional.of(name + " " + lack));
  }

  private String lack() {
    if (!voter.ready()) return "is not ready (" + voter.log().status() + ")";
    if (voter.log().diskTrouble().isPresent()) return "has trouble with its disk";
    return voter.state().files().stream().allMatch(voter.files()::fetch)
        ? ""
        : "has yet to copy a clustering";
  }

  private void showCard(VoterSet now) {
    carded = node.members();
    List<Member> voters =
        carded.stream().filter(Member::voter).sorted(Comparator.comparing(Member::name)).toList();

    voter
        .gateway()
        .setOwnCard(
            new Card(
                now.number() > 0,
                voters.stream()
                    .map(each -> new Contact.Address(each.host(), each.gatewayPort()))
                    .toList()));
  }

  private void revokeRemoved(VoterSet committed) {
    committed.removed().forEach(name -> node.credentials().revoke(node.credentials().site(), name));
    revokedCount = committed.removed().size();
  }
}
