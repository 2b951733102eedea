package org.crosscut.site.http;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.protocol.control.BankState;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.members.Agenda;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/members}, and to a motion.
 *
 * @param banks all that ever were members, by number
 * @param changes how many have been admitted, and how many have left
 * @param motions what this bank's admin has asked for, and has yet to happen
 * @param impasse why some change waits for an operator, if one does
 */
public record MemberList(
    List<Bank> banks, int changes, List<Asked> motions, @Nullable String impasse) {
  /** One bank. */
  public record Bank(String name, int number, boolean left) {}

  /**
   * @param change {@code admit} or {@code leave}
   * @param waitsFor the members whose word the hub lacks, when it has told
   */
  public record Asked(String bank, String change, @Nullable List<String> waitsFor) {}

  /** By the log of a site that has that configuration. */
  public static MemberList of(SiteState state, NodeConfig config, Agenda agenda) {
    Membership members = state.membersOr(Membership.configured(config.banks()));
    List<Motion> motions = state instanceof BankState bank ? bank.register().motions() : List.of();
    return new MemberList(
        IntStream.range(0, members.banks().size())
            .mapToObj(number -> new Bank(members.nameOf(number), number, !members.has(number)))
            .toList(),
        members.changes(),
        motions.stream()
            .map(motion ->
                new Asked(
                    motion.name(),
                    motion.admits() ? "admit" : "leave",
                    agenda.awaited().get(motion.name())))
            .toList(),
        agenda.impasse());
  }

  /** The names of the present members. */
  public List<String> present() {
    return banks.stream().filter(bank -> !bank.left).map(Bank::name).toList();
  }

  /** Whether a bank of that name is a member, or was. */
  public boolean knows(String name) {
    return banks.stream().anyMatch(bank -> bank.name.equals(name));
  }
}
