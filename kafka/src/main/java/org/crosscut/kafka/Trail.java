package org.crosscut.kafka;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a partition has been read. The brokers keep it with the group's offset, so it outlasts a
 * restore of the bank: {@code END LAST_LETTER (FROM:MEANING:ADMISSION)…}.
 *
 * @param end the offset after the last that was ever saved
 * @param lastLetter the offset of the last dead letter, or -1
 * @param eras ascending. Nothing is known of the offsets before the first.
 */
record Trail(long end, long lastLetter, List<Era> eras) {
  static final Trail NONE = new Trail(0, -1, List.of());

  /** Brokers keep 4,096 characters with an offset. */
  private static final int MOST_ERAS = 60;

  private static final Pattern HEAD = Pattern.compile("(\\d{1,18}) (-?\\d{1,18})");
  private static final Pattern ERA = Pattern.compile(" (\\d{1,18}):(\\w+):(\\w+)");

  /** From this offset on, records were read by the {@link Rules} with these digests. */
  record Era(long from, String meaning, String admission) {
    boolean had(Rules rules) {
      return meaning.equals(rules.meaning()) && admission.equals(rules.admission());
    }
  }

  static Trail parse(String text) {
    Matcher head = HEAD.matcher(text);
    if (!head.lookingAt()) return NONE;
    List<Era> eras =
        ERA.matcher(text)
            .results()
            .map(era -> new Era(Long.parseLong(era.group(1)), era.group(2), era.group(3)))
            .toList();
    return new Trail(Long.parseLong(head.group(1)), Long.parseLong(head.group(2)), eras);
  }

  String text() {
    return end
        + " "
        + lastLetter
        + eras.stream()
            .map(era -> " " + era.from + ":" + era.meaning + ":" + era.admission)
            .collect(joining());
  }

  /** After the offsets from {@code from} up to {@code next} have been saved. */
  Trail with(long from, long next, long letter, Rules rules) {
    if (next <= end) return this;
    List<Era> all = new ArrayList<>(eras);
    if (all.isEmpty() || !all.getLast().had(rules)) {
      all.add(new Era(Math.max(end, from), rules.meaning(), rules.admission()));
    }
    if (all.size() > MOST_ERAS) all.removeFirst();
    return new Trail(next, Math.max(lastLetter, letter), List.copyOf(all));
  }

  /** As if nothing had been read from {@code next} on. */
  Trail before(long next) {
    return next >= end
        ? this
        : new Trail(
            next,
            Math.min(lastLetter, next - 1),
            eras.stream().filter(era -> era.from < next).toList());
  }

  /**
   * The first offset from {@code next} on that these rules may read in another way than it was
   * read, or {@link Long#MAX_VALUE}. A later era's banks will do while the dead letters are known.
   */
  long firstInDoubt(long next, Rules rules, boolean knowsLetters) {
    for (int at = 0; at < eras.size(); at++) {
      Era era = eras.get(at);
      long to = at + 1 < eras.size() ? eras.get(at + 1).from : end;
      boolean alike =
          era.meaning.equals(rules.meaning())
              && eras.subList(at, knowsLetters ? eras.size() : at + 1).stream()
                  .anyMatch(later -> later.admission.equals(rules.admission()));
      if (next < to && !alike) return Math.max(next, era.from);
    }
    return Long.MAX_VALUE;
  }
}
