package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.crosscut.protocol.members.Register;
import org.jspecify.annotations.Nullable;

/**
 * A bank's replicated state for rounds. It takes these steps, and ignores any other event:
 *
 * <pre>
 * closed           → joined    Joined, for a later round; this pins the cut
 * joined, prepared → joined    Joined, for a later attempt at the same round
 * joined           → prepared  Prepared, for the joined attempt
 * prepared         → closed    Served, for the prepared attempt
 * joined, prepared → closed    Closed, for this round, unless what is prepared was published
 * any              → the same  Served, which appends times and bytes to the newest clustering
 * any              → the same  Missed, for a round after the newest joined, Lost or Doubted; then LossAccepted
 * any              → the same  Spending, in the newest round joined
 * any              → the same  Fenced, unless its epoch is older
 * any              → the same  Moved, Withdrawn, Sworn, Pledged, Introduced, Provisional, GroupsSettled
 * any              → the same  Seated, unless by an earlier clerk
 * closed           → the same  LaidOut, with the next number
 * </pre>
 *
 * <p>Joined and Served count only in the epoch that is logged, however late they come.
 *
 * @param attempt the newest that was joined
 * @param tenure the one that may compute it
 * @param open whether its round's cut is still pinned
 * @param loss if the log has ever been found to lack a published cut or a watermark, or been in
 *     doubt
 * @param publishedBy each site's attempt that went into the newest clustering
 * @param doubted the last round whose labels were prepared here while the members changed. A bank
 *     that has left may be the only one that served it.
 * @param keys by round, the last few by which repeated requests find theirs, for a hub that takes
 *     over or has lost its data
 * @param layout the one that rounds use
 */
public record BankState(
    long version,
    AttemptId attempt,
    long tenure,
    boolean open,
    Participant.@Nullable Result prepared,
    List<Clustering> clusterings,
    @Nullable Loss loss,
    Reserved reserved,
    Fence fence,
    Attempts publishedBy,
    Register register,
    long doubted,
    @Nullable Map<Long, String> keys,
    BankEvent.@Nullable LaidOut layout)
    implements SiteState {
  public static final BankState EMPTY =
      new BankState(
          0,
          AttemptId.NONE,
          0,
          false,
          null,
          List.of(),
          null,
          Reserved.NONE,
          Fence.NONE,
          Attempts.together(0),
          Register.EMPTY,
          0,
          null,
          null);

  private static final int KEPT_KEYS = 3;

  /** Older checkpoints have reserved nothing, and know of one hub. */
  public BankState {
    reserved = Objects.requireNonNullElse(reserved, Reserved.NONE);
    register = Objects.requireNonNullElse(register, Register.EMPTY);
    fence = Objects.requireNonNullElse(fence, Fence.NONE).taking(attempt.round());
    publishedBy = Objects.requireNonNullElse(publishedBy, Attempts.behind(clusterings));
  }

  /**
   * The log is an old copy, or new, and so lacks transfers that were acknowledged, or may.
   *
   * @param round a published one whose cut it lacked, or 0
   * @param mark the last sealed watermark that it was found to lack
   * @param doubt the last that was logged
   */
  public record Loss(
      long round, boolean accepted, @Nullable String mark, BankEvent.@Nullable Doubted doubt) {
    /** Stands for a watermark where release 0.2 has erased transfers before their time. */
    public static final String ERASED_EARLY = "erased-early";

    /** Tells this loss from others, and is never 0. */
    public long id() {
      return (long) Arrays.asList(round, mark, String.valueOf(doubt)).hashCode() << 1 | 1;
    }

    @JsonIgnore
    public boolean isErasure() {
      return ERASED_EARLY.equals(mark);
    }

    /** For the bank's status, and as the reason for refusing a round. */
    public String detail() {
      if (isErasure()) {
        return "under a clock that was ahead, release 0.2 erased transfers that are still in the window. They are in the folder 'erased' in a voter's data. Unless they were loaded again since, ingest that file as the runbook says. Then run 'crosscut accept-loss'";
      }
      String cause =
          round > 0
              ? "older than clustering " + round + ", so it may lack"
              : mark != null
                  ? "an old copy, which lacks"
                  : "a copy, or was overruled, so it may lack";
      return "its data is %s transfers that were acknowledged. Load them again, then run 'crosscut accept-loss'"
          .formatted(cause);
    }
  }

  @Override
  public long lossId() {
    return loss == null ? 0 : loss.id();
  }

  /** The loss that keeps this bank from taking part in rounds, if any. */
  public Optional<Loss> unacceptedLoss() {
    return Optional.ofNullable(loss).filter(found -> !found.accepted);
  }

  /** Whether it is news that this log lacks the cut of a round that was published. */
  boolean missed(long round) {
    return round > attempt.round() && (loss == null || loss.round < round);
  }

  /** Whether this log knows that it lacks that sealed watermark. */
  boolean hasLost(String mark) {
    return loss != null && mark.equals(loss.mark);
  }

  /** Whether the log has yet to record that doubt. */
  public boolean isNews(BankEvent.Doubted doubt) {
    BankEvent.Doubted known =
        Objects.requireNonNullElse(doubt(), new BankEvent.Doubted(null, null));
    return (doubt.overrule() != null && !doubt.overrule().equals(known.overrule()))
        || (doubt.copy() != null && !doubt.copy().equals(known.copy()));
  }

  @Override
  public long epoch() {
    return fence.epoch();
  }

  @Override
  public Membership membersOr(Membership configured) {
    return Objects.requireNonNullElse(register.members(), configured);
  }

  boolean isRaisedBy(Fence next) {
    return next.epoch() > epoch() || (next.epoch() == epoch() && next.taken() > fence.taken());
  }

  @Override
  public long newestRoundOver() {
    return attempt.round() - (open || publishing() ? 1 : 0);
  }

  /** Whether the newest attempt is served here, but the hub has yet to call its round over. */
  boolean publishing() {
    return latest().filter(c -> c.manifest().id() == attempt.round() && !c.finished()).isPresent();
  }

  @Override
  public Set<String> files() {
    Set<String> files = new HashSet<>(SiteState.super.files());
    if (prepared != null) {
      prepared.files().names().forEach(files::add);
    }
    if (layout != null) files.addAll(layout.files());
    return files;
  }

  /** The state after the event at the named bank: this very object if the event is ignored. */
  public BankState apply(BankEvent event, String bank) {
    return switch (event) {
      case BankEvent.Joined e
          when e.epoch() == epoch()
              && e.attempt().isAfter(attempt)
              && open == (e.attempt().round() == attempt.round()) ->
          new BankState(
              version + 1,
              e.attempt(),
              e.tenure(),
              true,
              null,
              clusterings,
              loss,
              reserved,
              fence,
              publishedBy,
              register,
              doubted,
              keysWith(e),
              layout);
      case BankEvent.Prepared e when open && prepared == null && e.attempt().equals(attempt) ->
          new BankState(
              version + 1,
              attempt,
              tenure,
              true,
              e.result(),
              clusterings,
              loss,
              reserved,
              fence,
              publishedBy,
              register,
              doubted,
              keys,
              layout);
      case BankEvent.Served e when e.epoch() == epoch() -> served(e, bank);
      case BankEvent.Fenced(Fence next) when isRaisedBy(next) ->
          new BankState(
              version + 1,
              attempt,
              tenure,
              open,
              prepared,
              clusterings,
              loss,
              reserved,
              next.taking(fence.taken()),
              publishedBy,
              register,
              doubted,
              keys,
              layout);
      case BankEvent.Spending e when e.round() == attempt.round() ->
          new BankState(
              version,
              attempt,
              tenure,
              open,
              prepared,
              clusterings,
              loss,
              reserved.with(e.round(), e.process(), e.bytes(), e.vertices()),
              fence,
              publishedBy,
              register,
              doubted,
              keys,
              layout);
      case BankEvent.Closed e when open && e.round() == attempt.round() && !owes(e.published()) ->
          closed(clusterings, publishedBy);
      case BankEvent.GroupsSettled e ->
          holding(Clustering.settling(clusterings, e.round(), e.groups()));
      case BankEvent.Moved(Motion motion) -> with(register.moving(motion));
      case BankEvent.Withdrawn(String name) -> with(register.withdrawing(name));
      case BankEvent.Sworn e -> with(register.keptBy(e.clerk()));
      case BankEvent.Pledged e -> with(register.pledging(e.pledges()));
      case BankEvent.Seated e
          when e.by() == null || (e.by().equals(register.clerk()) && e.by().epoch() == epoch()) ->
          with(register.learning(e.members()));
      case BankEvent.Introduced() -> with(register.afterIntroduction());
      case BankEvent.Provisional() -> with(register.asProvisional());
      case BankEvent.Missed e when missed(e.round()) ->
          with(new Loss(e.round(), false, lostMark(), doubt()));
      case BankEvent.Lost e when !hasLost(e.mark()) ->
          with(new Loss(lostRound(), false, e.mark(), doubt()));
      case BankEvent.Doubted e when isNews(e) ->
          with(new Loss(lostRound(), false, unacceptedLoss().map(Loss::mark).orElse(null), e));
      case BankEvent.LossAccepted e
          when loss != null && !loss.accepted && loss.round == e.round() ->
          with(new Loss(e.round(), true, loss.mark, loss.doubt));
      case BankEvent.LaidOut e when !open && e.number() == layoutNumber() + 1 ->
          new BankState(
              version,
              attempt,
              tenure,
              false,
              prepared,
              clusterings,
              loss,
              reserved,
              fence,
              publishedBy,
              register,
              doubted,
              keys,
              e);
      default -> this;
    };
  }

  /** 0 before the first. */
  public long layoutNumber() {
    return layout == null ? 0 : layout.number();
  }

  /** Whether the hub has committed what is prepared here. Nothing may then displace it. */
  boolean owes(AttemptId published) {
    return prepared != null && published.equals(attempt);
  }

  private BankState served(BankEvent.Served e, String bank) {
    AttemptId committed = new AttemptId(e.manifest().id(), e.manifest().attempts());
    if (prepared != null && attempt.equals(Objects.requireNonNullElse(e.attempt(), committed))) {
      Stored own = prepared.files();
      Stored files = e.outcome() == null ? own : own.withOutcome(e.outcome());
      Clustering first = new Clustering(e.manifest().withCut(bank, prepared.cut()), files);
      List<Clustering> kept = first.appendedTo(clusterings, e.kept());
      return closed(kept, Objects.requireNonNullElse(e.by(), Attempts.behind(kept)));
    }
    if (committed.equals(latestAttempt()) && e.manifest().finishedAt() != null) {
      Clustering known = clusterings.getLast();
      if (!known.finished()) {
        Clustering complete =
            new Clustering(e.manifest().withCut(bank, known.manifest().cutOf(bank)), known.files());
        List<Clustering> kept = complete.appendedTo(clusterings, e.kept());
        return new BankState(
            version + 1,
            attempt,
            tenure,
            open,
            prepared,
            kept,
            loss,
            reserved,
            fence,
            publishedBy,
            register,
            doubted,
            keys,
            layout);
      }
    }
    return this;
  }

  private BankState holding(List<Clustering> kept) {
    if (kept.equals(clusterings)) return this;
    return new BankState(
        version,
        attempt,
        tenure,
        open,
        prepared,
        kept,
        loss,
        reserved,
        fence,
        publishedBy,
        register,
        doubted,
        keys,
        layout);
  }

  private BankState closed(List<Clustering> kept, Attempts by) {
    return new BankState(
        version + 1,
        attempt,
        tenure,
        false,
        null,
        kept,
        loss,
        reserved,
        fence,
        by,
        register,
        doubted,
        keys,
        layout);
  }

  private @Nullable Map<Long, String> keysWith(BankEvent.Joined e) {
    if (e.key() == null) return keys;
    TreeMap<Long, String> more = new TreeMap<>(keys == null ? Map.of() : keys);
    more.put(e.attempt().round(), e.key());
    if (more.size() > KEPT_KEYS) more.pollFirstEntry();
    return more;
  }

  private long lostRound() {
    return unacceptedLoss().map(Loss::round).orElse(0L);
  }

  private BankEvent.@Nullable Doubted doubt() {
    return loss == null ? null : loss.doubt;
  }

  private @Nullable String lostMark() {
    return loss == null ? null : loss.mark;
  }

  private BankState with(Register next) {
    if (next.equals(register)) return this;
    boolean doubts = prepared != null && !Objects.equals(next.members(), register.members());
    return new BankState(
        version + 1,
        attempt,
        tenure,
        open,
        prepared,
        clusterings,
        loss,
        reserved,
        fence,
        publishedBy,
        next,
        doubts ? attempt.round() : doubted,
        keys,
        layout);
  }

  private BankState with(Loss found) {
    return new BankState(
        version + 1,
        attempt,
        tenure,
        open,
        prepared,
        clusterings,
        found,
        reserved,
        fence,
        publishedBy,
        register,
        doubted,
        keys,
        layout);
  }
}
