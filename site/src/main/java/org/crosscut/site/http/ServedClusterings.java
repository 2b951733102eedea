package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.groups.GroupList;
import org.crosscut.protocol.groups.Preface;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.site.node.Voter;

/** The clusterings that a voter serves. A request picks one once, so no reply mixes two. */
public final class ServedClusterings {
  public static final String PATH = "/v1/clusterings/{id}";
  static final String CLUSTERING_HEADER = "Crosscut-Clustering";
  static final String STALE_HEADER = "Crosscut-Stale";

  static final String BEHIND_HEADER = "Crosscut-Behind";

  /** Is bound while a read is tried for the last time, since no voter has caught up. */
  static final ScopedValue<SiteState> FALLBACK = ScopedValue.newInstance();

  /** A clustering, and whether it was stale when it was picked. */
  public record Picked(Clustering clustering, boolean stale) {
    public Manifest manifest() {
      return clustering.manifest().withStale(stale);
    }

    /** Its banks, in the order of its outcome's counts. */
    public List<String> banks() {
      return clustering.manifest().banks();
    }

    public long id() {
      return clustering.manifest().id();
    }
  }

  private final Voter<?, ?, ?> voter;
  private final Opened<String, Outcome> outcomes;

  private final Opened<String, GroupList> groupLists;
  private final Function<Clustering, FlowTable> ownFlows;

  public ServedClusterings(Voter<?, ?, ?> voter) {
    this(voter, _ -> FlowTable.NONE);
  }

  /** {@code ownFlows} gives those that only this site has. */
  public ServedClusterings(Voter<?, ?, ?> voter, Function<Clustering, FlowTable> ownFlows) {
    this.ownFlows = ownFlows;
    this.voter = voter;
    this.outcomes = new Opened<>(name -> voter.files().read(name, Outcome::decode));
    this.groupLists = new Opened<>(name -> voter.files().read(name, Preface::decode).list());
  }

  /** The clustering that the path names. It is stale if it is not the newest, too. */
  public Picked pick(Context request) {
    Call call = Call.of(request);
    // A change keeps to the clustering that its line in the audit log names.
    String id =
        call.route.changes() && call.round != null
            ? call.round.toString()
            : request.pathParam("id");
    sayIfBehind(request, id.equals("latest") && !voter.ready());
    Picked picked =
        find(id)
            .or(() -> {
              call.idle(voter::tryToCatchUp);
              return find(id);
            })
            .orElseThrow(() -> mayBeNewer(id) ? new CatchingUp() : missing(request, id));
    Call.of(request).aboutRound(picked.id());
    request.header(CLUSTERING_HEADER, Long.toString(picked.id()));
    request.header(STALE_HEADER, Boolean.toString(picked.stale));
    return picked;
  }

  /**
   * Comes first in each read that shows what analysts have decided. Either this voter then has
   * every decision that was confirmed, or the reply is marked.
   */
  public void catchUpOnDecisions(Context request) {
    boolean atBank = voter.node().config().hub().isEmpty();
    sayIfBehind(request, atBank && !(voter.ready() && Call.of(request).idle(voter::tryToCatchUp)));
  }

  /** Marks a reply that another voter may know better, since this one is out of touch. */
  public static void sayIfBehind(Context request, boolean behind) {
    if (behind) request.header(BEHIND_HEADER, "true");
  }

  private Optional<Picked> find(String id) {
    SiteState state = served();
    Optional<Clustering> found =
        id.equals("latest")
            ? state.latest()
            : state.clusterings().stream()
                .filter(clustering -> Long.toString(clustering.manifest().id()).equals(id))
                .findFirst();
    return found.map(c ->
        new Picked(
            c,
            FALLBACK.isBound()
                || voter.stale(state)
                || !c.attempt().equals(state.latestAttempt())));
  }

  /** Whether a peer may have the clustering that this voter lacks. */
  private boolean mayBeNewer(String id) {
    if (FALLBACK.isBound()) return true;
    SiteState state = served();
    if (id.equals("latest")) {
      return voter.isOvertaken(state) || lagsTheBanks();
    }
    return (!voter.ready() || lagsTheBanks())
        && id.matches("\\d{1,18}")
        && Long.parseLong(id) > state.latestAttempt().round();
  }

  private boolean lagsTheBanks() {
    return voter.bulletin().filter(told -> told.health().behind()).isPresent();
  }

  private SiteState served() {
    return FALLBACK.isBound() ? FALLBACK.get() : voter.served().orElseThrow(CatchingUp::new);
  }

  /** A bank that is new, restored or cut off may lack a clustering that the others have. */
  private ApiError missing(Context request, String id) {
    if (!id.equals("latest")) return new ApiError(404, "this site keeps no clustering " + id);
    if (!voter.stale()) return new ApiError(404, "no clustering has been published yet");
    request.header(STALE_HEADER, "true");
    return new ApiError(404, "this site has no clustering. It is stale, so others may have one");
  }

  /** The clusterings that this voter can serve, oldest first. */
  List<Clustering> kept(Context request) {
    sayIfBehind(request, !voter.ready() || lagsTheBanks());
    return served().clusterings();
  }

  public Optional<Clustering> kept(long id) {
    return find(Long.toString(id)).map(Picked::clustering);
  }

  /** Gives a 404 unless the clustering has such a cluster or island. */
  public void requireCluster(Picked picked, int cluster) {
    if (cluster >= outcome(picked.clustering).clusters().size()) {
      throw new ApiError(404, "clustering " + picked.id() + " has no cluster " + cluster);
    }
  }

  /** By the log, which knows the banks of every clustering in it. */
  public Membership members() {
    return FALLBACK.isBound() ? FALLBACK.get().membersOr(voter.members()) : voter.members();
  }

  public Outcome outcome(Clustering clustering) {
    return outcomes.get(clustering.outcome());
  }

  /** The listed groups, once they are ready at this site. */
  public Optional<GroupList> groups(Clustering clustering) {
    return clustering
        .groups(Grouped.State.READY)
        .map(ready -> groupLists.get(ready.files().getFirst()));
  }

  /** The outcome's flows, and after them this site's own. */
  public FlowTable flows(Clustering clustering) {
    return outcome(clustering).flows().followedBy(ownFlows.apply(clustering));
  }

  /** Outcomes of level 2 have every bank's watched flows. A bank shows only those that it is in. */
  boolean shows(Picked picked, Flow flow) {
    if (flow.list() != FlowList.WATCHED) return true;
    int own = picked.banks().indexOf(voter.node().config().site());
    return own < 0 || flow.accountsByBank().get(own) > 0;
  }

  /** Gives the reader what the site kept for an audit of the clustering that the path names. */
  public void audit(Context request, Consumer<byte[]> reader) {
    String name = pick(request).clustering.files().audit();
    if (name == null) {
      throw new ApiError(404, "only a cluster started with --audit keeps this");
    }
    voter
        .files()
        .read(
            name,
            kept -> {
              reader.accept(kept);
              return kept;
            });
  }
}
