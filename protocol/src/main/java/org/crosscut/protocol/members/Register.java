package org.crosscut.protocol.members;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a bank has logged of the members.
 *
 * @param members absent until they first change
 * @param motions its admin's, until they are carried, overtaken or withdrawn
 * @param introduced whether this log has ever agreed with the hub on the members. Until then it may
 *     be on the new disks of an old bank, whose settings miss those that joined since.
 * @param clerk the last, from level 3 on
 * @param pledges the open ones, if any, from level 3 on
 * @param provisional present if the log is an old copy, and has only a hub's {@linkplain
 *     Agenda#provisional provisional} word that it missed no newcomer; from level 3 on
 */
public record Register(
    @Nullable Membership members,
    List<Motion> motions,
    boolean introduced,
    @Nullable Clerk clerk,
    @Nullable List<Pledge> pledges,
    @Nullable Boolean provisional) {
  public static final Register EMPTY = new Register(null, List.of(), false, null, null, null);

  /**
   * A leader that answers the polls of an epoch. What an earlier one was sent is void, so it cannot
   * reach the log after the hub has been told that it did not.
   */
  public record Clerk(long tenure, long epoch) {}

  /** The motion replaces any about the same name or number. */
  public Register moving(Motion motion) {
    Stream<Motion> others =
        withdrawing(motion.name()).motions.stream().filter(m -> m.number() != motion.number());
    return of(members, Stream.concat(others, Stream.of(motion)));
  }

  public Register withdrawing(String name) {
    return of(members, motions.stream().filter(motion -> !motion.name().equals(name)));
  }

  public Register learning(Membership heard) {
    return of(members == null ? heard : members.merged(heard), motions.stream());
  }

  public Register afterIntroduction() {
    return new Register(members, motions, true, clerk, pledges, null);
  }

  public Register asProvisional() {
    return new Register(members, motions, introduced, clerk, pledges, true);
  }

  public Register keptBy(Clerk next) {
    return new Register(members, motions, introduced, next, pledges, provisional);
  }

  public List<Pledge> pledged() {
    return pledges == null ? List.of() : pledges;
  }

  public Register pledging(List<Pledge> more) {
    return new Register(
        members,
        motions,
        introduced,
        clerk,
        open(members, Stream.concat(pledged().stream(), more.stream())),
        provisional);
  }

  private Register of(@Nullable Membership members, Stream<Motion> motions) {
    return new Register(
        members,
        motions.filter(motion -> members == null || members.isOpen(motion)).toList(),
        introduced,
        clerk,
        open(members, pledged().stream()),
        provisional);
  }

  private static @Nullable List<Pledge> open(@Nullable Membership members, Stream<Pledge> all) {
    List<Pledge> open =
        all.filter(each -> members == null || each.isOpen(members)).distinct().toList();
    return open.isEmpty() ? null : open;
  }
}
