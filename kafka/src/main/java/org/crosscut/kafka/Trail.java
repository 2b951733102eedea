package org.crosscut.kafka;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a partition has been read: {@code POSITION LAST_LETTER (FROM:MEANING:ADMISSION:BANKS)…}.
 *
 * @param reached the furthest that was ever saved
 * @param lastLetter the offset of the last dead letter, or -1
 * @param eras ascending. Nothing is known of the offsets before the first.
 */
record Trail(Position reached, long lastLetter, List<Era> eras) {
  static final Trail NONE = unnoted(0);

  /** Brokers keep 4,096 characters with an offset. */
  private static final int MOST_ERAS = 60;

  private static final Pattern HEAD = Pattern.compile("(\\S+) (-?\\d{1,18})");
  private static final Pattern ERA = Pattern.compile("(\\d{1,18}):(\\w+):(\\w+):(\\d{1,9})");

  /**
   * From this offset on, records were read by {@link Rules} with these digests and so many banks.
   */
  record Era(long from, String meaning, String admission, int banks) {
    static Era of(long from, Rules rules) {
      return new Era(from, rules.meaning(), rules.admission(), rules.banks().size());
    }

    static @Nullable Era parse(String text) {
      Matcher era = ERA.matcher(text);
      return era.matches()
          ? new Era(
              Long.parseLong(era.group(1)),
              era.group(2),
              era.group(3),
              Integer.parseInt(era.group(4)))
          : null;
    }

    String text() {
      return from + ":" + meaning + ":" + admission + ":" + banks;
    }

    boolean isOf(Rules rules) {
      return equals(of(from, rules));
    }

    Era startingAt(long offset) {
      return new Era(offset, meaning, admission, banks);
    }
  }

  /** That of release 0.5, which committed only its offset. */
  static Trail unnoted(long end) {
    return new Trail(Position.at(end), -1, List.of());
  }

  static Trail parse(String text) {
    Matcher head = HEAD.matcher(text);
    if (!head.lookingAt()) return NONE;
    List<Era> eras =
        Stream.of(text.split(" ")).flatMap(word -> Stream.ofNullable(Era.parse(word))).toList();
    return new Trail(Position.parse(head.group(1)), Long.parseLong(head.group(2)), eras);
  }

  String text() {
    return reached.note("")
        + " "
        + lastLetter
        + eras.stream().map(era -> " " + era.text()).collect(joining());
  }

  long end() {
    return reached.next();
  }

  /** The first offset of which it is known how it was read. */
  long firstNoted() {
    return eras.isEmpty() ? end() : eras.getFirst().from;
  }

  boolean wasLastReadBy(Rules rules) {
    return !eras.isEmpty() && eras.getLast().isOf(rules);
  }

  /** How many banks had joined when this offset was first read, or more than ever will. */
  int banksAt(long offset) {
    return eras.reversed().stream()
        .filter(era -> era.from <= offset && offset < end())
        .mapToInt(Era::banks)
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }

  /** The offset after this one's era, or {@link Long#MAX_VALUE}. */
  long endOfEra(long offset) {
    return eras.stream()
        .mapToLong(Era::from)
        .filter(from -> from > offset)
        .findFirst()
        .orElse(offset < end() ? end() : Long.MAX_VALUE);
  }

  /** After the offsets from {@code from} up to {@code to} have been saved. */
  Trail with(Position from, Position to, long letter, Rules rules) {
    if (to.next() <= end()) return this;
    List<Era> all = new ArrayList<>(eras);
    if (from.era() != null && from.next() > end()) extend(all, from.era());
    extend(all, Era.of(from.next(), rules));
    return new Trail(to, Math.max(lastLetter, letter), List.copyOf(all));
  }

  private void extend(List<Era> all, Era era) {
    if (!all.isEmpty() && all.getLast().startingAt(era.from).equals(era)) return;
    all.add(era.startingAt(Math.max(end(), era.from)));
    if (all.size() > MOST_ERAS) all.removeFirst();
  }

  /** As if nothing had been read from {@code next} on. */
  Trail before(long next) {
    return next >= end()
        ? this
        : new Trail(
            Position.at(next),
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
      long to = at + 1 < eras.size() ? eras.get(at + 1).from : end();
      boolean alike =
          era.meaning.equals(rules.meaning())
              && era.banks <= rules.banks().size()
              && eras.subList(at, knowsLetters ? eras.size() : at + 1).stream()
                  .anyMatch(later -> later.admission.equals(rules.admission()));
      if (next < to && !alike) return Math.max(next, era.from);
    }
    return Long.MAX_VALUE;
  }
}
