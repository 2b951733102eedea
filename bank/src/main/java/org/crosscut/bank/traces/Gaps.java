package org.crosscut.bank.traces;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import org.crosscut.ledger.trace.Omission;

/** The reasons for which a trace leaves something out: the rule's, and these. The log has names. */
final class Gaps {
  static final String HOPS = "hops";
  static final String TOO_MANY = "too_many";
  static final String UNREAD = "unread";
  static final String NON_MEMBER = "non_member";
  static final String UNDELIVERED = "undelivered";
  static final String DECLINED = "declined";
  static final String ALLOWANCE = "allowance";
  static final String LAPSED = "lapsed";
  static final String NO_MIRROR = "no_mirror";
  static final String REVERSED = "reversed";

  /** Higher counts are not logged, or each payment of a busy account would cost an entry. */
  static final int MOST_COUNTED = 100;

  private static final Map<String, String> WORDS =
      Map.of(
          HOPS,
          "payments more than " + Trace.MOST_HOPS + " hops from the report",
          TOO_MANY,
          "payments beyond the most that one bank takes in a trace",
          UNREAD,
          "the account has too many payments to read them all",
          NON_MEMBER,
          "payments to a bank that is no member",
          UNDELIVERED,
          "payments whose notice has yet to reach that bank",
          DECLINED,
          "payments to a bank that takes no notices now; they wait for 14 days",
          ALLOWANCE,
          "payments whose notice waits, since traces have sent all that they may before a round",
          LAPSED,
          "payments whose notice never reached that bank",
          NO_MIRROR,
          "payments from that bank that this one has no row of",
          REVERSED,
          "payments into the account that have been reversed since");

  private Gaps() {}

  static String nameOf(Omission omission) {
    return omission.name().toLowerCase(Locale.ROOT);
  }

  static String wordsOf(String name) {
    return Arrays.stream(Omission.values())
        .filter(omission -> nameOf(omission).equals(name))
        .map(omission -> "payments that were " + omission.words())
        .findAny()
        .orElse(WORDS.getOrDefault(name, name));
  }
}
