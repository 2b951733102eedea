package org.crosscut.bank.flows;

import java.util.EnumSet;
import java.util.Set;
import org.crosscut.protocol.outcome.Flow;

/** Why a watched flow lacks some onward payments. Each is stored and sent as its ordinal's bit. */
enum Gap {
  QUOTA(
      "The flow is cut off, since another bank's quota for answers is used up or the flow has %d accounts."
          .formatted(Flow.MOST_ACCOUNTS)),
  ALLOWANCE(
      "Some onward payments are not shown, since at most %d continue each payment, and %d at one account."
          .formatted(Allowances.WHOLE, Allowances.MOST_AT_AN_ACCOUNT)),
  UNANSWERED(
      "Some onward payments are not shown, since the next bank has no such payment under that date, or could not be asked."),
  PAYDAY(
      "A split may be missing, since an account on the way has too many smaller like payments to tell which belong to it, as on a payday.");

  private final String sentence;

  Gap(String sentence) {
    this.sentence = sentence;
  }

  String sentence() {
    return sentence;
  }

  static int toBits(Set<Gap> gaps) {
    return gaps.stream().mapToInt(gap -> 1 << gap.ordinal()).sum();
  }

  static Set<Gap> ofBits(int bits) {
    Set<Gap> gaps = EnumSet.allOf(Gap.class);
    gaps.removeIf(gap -> (bits >>> gap.ordinal() & 1) == 0);
    return gaps;
  }
}
