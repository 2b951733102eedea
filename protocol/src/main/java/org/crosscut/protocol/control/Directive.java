package org.crosscut.protocol.control;

import java.time.Instant;
import java.util.List;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.members.Agenda;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;

/**
 * What the hub wants of a bank. All but the health comes from the hub's committed state.
 *
 * @param fence its epoch, and the last number that it will give no new round
 * @param version of that state, which orders the directives of an epoch
 * @param attempt the bank's newest at any round. It is none while the bank must keep its labels,
 *     because the hub cannot tell yet whether they were published.
 * @param since the number of the oldest attempt at that round whose messages are not void
 * @param running that attempt's round, unless it has ended
 * @param requestedAt when that round was asked for, by the hub's clock
 * @param key by which a repeated request finds that round
 * @param count asks for the bytes of a round that is open or being published; it lists none
 * @param allowance how many bytes the bank may have sent in that round before its data must wait
 * @param published the bank's attempt that went into the newest clustering, if any did
 * @param lastCut the newest round known to be published, for which the bank has logged a cut
 * @param commit of that clustering, unless the bank is known to have it or was just sent it
 * @param refusal as {@link Health#refusal}
 * @param deafMillis for how long the hub has had nothing from the bank
 * @param silent the banks from which the hub itself has had nothing for long, if there are any
 * @param echo the {@linkplain Report#stamp stamp} of the bank's newest report, which dates this
 * @param stamp for the hub's own {@link Echoes}
 */
public record Directive(
    Fence fence,
    long version,
    Membership.Edition members,
    @Nullable Agenda agenda,
    AttemptId attempt,
    int since,
    @Nullable RoundSpec running,
    @Nullable Instant requestedAt,
    @Nullable String key,
    Tally.@Nullable Count count,
    long allowance,
    AttemptId published,
    long lastCut,
    @Nullable Commit commit,
    boolean stale,
    @Nullable String refusal,
    List<Integer> unreachable,
    long deafMillis,
    @Nullable List<Integer> silent,
    Pace pace,
    int echo,
    long stamp)
    implements Signal {

  boolean sparing() {
    return pace.isSparing();
  }

  /** Whether the hub itself has had nothing from the bank for long. */
  boolean misses(int bank) {
    return silent != null && silent.contains(bank);
  }

  /**
   * What a bank needs besides its own labels to serve a clustering.
   *
   * @param outcome the name of the outcome's file
   * @param by each site's attempt that went into it
   * @param onItsWay whether the computation that made the outcome is still delivering it
   */
  public record Commit(Manifest manifest, String outcome, Attempts by, boolean onItsWay) {}
}
