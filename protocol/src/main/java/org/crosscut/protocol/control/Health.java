package org.crosscut.protocol.control;

import java.util.List;
import java.util.Objects;
import org.crosscut.protocol.members.Agenda;
import org.jspecify.annotations.Nullable;

/**
 * What a site's leader knows beyond the log.
 *
 * @param refused whether a round is known to have been refused since the last publication
 * @param refusal why the last round was, if that is known and no other has begun
 * @param unreachable site numbers, but never that of a hub which stands by
 * @param stage of the running round, or empty
 * @param standbyLost whether some bank cannot hear the hub that stands by
 * @param nextRound at the publishing hub, the number that it may now give a round, or else 0
 * @param promotable at the other hub, whether it may take over on an operator's word
 * @param disagreeing the sites that list other members than this one
 * @param behind at a hub, whether the banks have a clustering that it lacks, or it cannot tell yet
 * @param awaited at the publishing hub, the banks whose word it needs before it opens a round
 */
public record Health(
    boolean stale,
    boolean refused,
    @Nullable String refusal,
    List<Integer> unreachable,
    String stage,
    boolean standbyLost,
    long nextRound,
    boolean promotable,
    List<Integer> disagreeing,
    Agenda agenda,
    boolean behind,
    List<Integer> awaited) {
  /** That of a bank that has left. */
  static final Health DEPARTED =
      new Health(true, false, null, List.of(), "", false, 0, false, List.of(), Agenda.NONE);

  /** A leader of release 0.5 tells of no agenda, and awaits nobody. */
  public Health {
    agenda = Objects.requireNonNullElse(agenda, Agenda.NONE);
    awaited = Objects.requireNonNullElse(awaited, List.of());
  }

  public Health(
      boolean stale,
      boolean refused,
      @Nullable String refusal,
      List<Integer> unreachable,
      String stage,
      boolean standbyLost,
      long nextRound,
      boolean promotable,
      List<Integer> disagreeing,
      Agenda agenda) {
    this(
        stale,
        refused,
        refusal,
        unreachable,
        stage,
        standbyLost,
        nextRound,
        promotable,
        disagreeing,
        agenda,
        false,
        List.of());
  }

  /** That of a hub whose log lacks the banks' epoch. */
  Health overtaken() {
    return new Health(
        true,
        refused,
        refusal,
        unreachable,
        stage,
        standbyLost,
        0,
        false,
        disagreeing,
        Agenda.NONE,
        behind,
        awaited);
  }

  /** With how recent a hub's knowledge of the banks is. */
  Health dated(boolean fresh, boolean lagging) {
    return new Health(
        stale || !fresh,
        refused,
        refusal,
        unreachable,
        stage,
        standbyLost,
        nextRound,
        promotable,
        disagreeing,
        agenda,
        lagging,
        awaited);
  }

  /** With what a hub knows of the members. No round opens while they are changing. */
  Health among(boolean settled, List<Integer> banks, Agenda told) {
    return new Health(
        stale || !banks.isEmpty(),
        refused,
        refusal,
        unreachable,
        stage,
        standbyLost,
        settled ? nextRound : 0,
        promotable,
        banks,
        told,
        behind,
        awaited);
  }
}
