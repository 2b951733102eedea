package org.crosscut.bank.traces;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.protocol.traces.Letter;
import org.jspecify.annotations.Nullable;

/** What a bank logs about traces. One that is logged twice gives no second alert or notice. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "Started", value = Fact.Started.class),
  @JsonSubTypes.Type(name = "Came", value = Fact.Came.class),
  @JsonSubTypes.Type(name = "Matched", value = Fact.Matched.class),
  @JsonSubTypes.Type(name = "Followed", value = Fact.Followed.class),
  @JsonSubTypes.Type(name = "Answered", value = Fact.Answered.class),
  @JsonSubTypes.Type(name = "Spent", value = Fact.Spent.class)
})
sealed interface Fact {
  /** About how many payments and notices it holds. */
  default int weight() {
    return 1
        + switch (this) {
          case Came came -> came.parcel.notices().size();
          case Followed followed -> followed.steps.size();
          default -> 0;
        };
  }

  /**
   * An analyst's report. It is void if the bank has started {@code quota} traces in the last day.
   *
   * @param first the reported payment, unless an account is reported
   */
  record Started(String trace, Trace.Report report, Stop.@Nullable Step first, int quota)
      implements Fact {}

  record Came(int bank, Letter.Parcel parcel) implements Fact {}

  /** The mirror that the bank's notice with this id means. */
  record Matched(String trace, int bank, int notice, Payment mirror) implements Fact {}

  /**
   * What the rule makes of an account now.
   *
   * @param steps only the new ones
   */
  record Followed(
      String trace, String account, List<Stop.Step> steps, Map<String, Integer> omitted, long until)
      implements Fact {}

  record Answered(int bank, Letter.Receipt receipt) implements Fact {}

  /**
   * Bytes that were sent after one round was over.
   *
   * @param between those of them that left before the next began, and that it has yet to count
   */
  record Spent(long afterRound, long bytes, long between) implements Fact {}
}
