package org.crosscut.protocol.members;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which members a bank goes by, the changes that its admin has asked for, and its site's level.
 *
 * @param motions none while its log may be an old copy
 * @param confirms the {@linkplain Agenda#poll poll} since which all this has been read from the log
 * @param seconded present if the other hub stands by with these members, on a log that is whole
 * @param rivalled present if a later leader of the bank may have logged more
 * @param pledges the log's, from level 3 on: while it names a poll, or has both these and motions
 */
public record Stance(
    Membership.Edition edition,
    List<Motion> motions,
    int level,
    @Nullable Long confirms,
    @Nullable Boolean seconded,
    @Nullable Boolean rivalled,
    @Nullable List<Pledge> pledges) {}
