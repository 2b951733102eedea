package org.crosscut.protocol.control;

import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.crosscut.protocol.members.Membership;

/** The members as of a decider's newest state, for all its parts to go by. */
final class Circle {
  private final Membership configured;
  private Membership members;
  private Membership.Edition edition;
  private List<Integer> banks;

  Circle(Membership configured) {
    this.configured = configured;
    members = configured;
    edition = configured.edition();
    banks = configured.numbers();
  }

  /** Returns the banks that are new. */
  List<Integer> follow(SiteState state) {
    Membership before = members;
    members = state.membersOr(configured);
    if (Objects.equals(members, before)) return List.of();
    edition = members.edition();
    banks = members.numbers();
    return banks.stream().filter(bank -> !before.has(bank)).toList();
  }

  Membership members() {
    return members;
  }

  Membership.Edition edition() {
    return edition;
  }

  /** Their permanent numbers, ascending. */
  List<Integer> banks() {
    return banks;
  }

  int size() {
    return banks.size();
  }

  boolean has(int site) {
    return members.has(site);
  }

  /** Whether a bank that has joined no round after this one can tell how later ones ended. */
  boolean isWitness(int bank, long joined) {
    return joined > 0 || (has(bank) && members.banks().get(bank).contact() == null);
  }

  boolean isCrowd() {
    return Membership.isCrowd(size());
  }

  /** The banks of which that holds, ascending. */
  List<Integer> where(IntPredicate fact) {
    return banks.stream().filter(fact::test).toList();
  }
}
