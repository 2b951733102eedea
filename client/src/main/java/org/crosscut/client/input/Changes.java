package org.crosscut.client.input;

import static java.util.stream.Collectors.groupingBy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.FeedOrder;
import org.crosscut.ledger.rows.FeedOrder.By;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.RowVersions;
import org.jspecify.annotations.Nullable;

/**
 * Brings together a file's rows of one id, before {@link Namesakes} takes each name's in the order
 * of their versions and then of their lines. It leaves out the rows for which that would be wrong:
 * those that their change stream orders otherwise, and old images, unless their update has another
 * name.
 */
final class Changes implements AutoCloseable {
  private static final int WIDTH = 10;
  private static final long NO_POSITION = -1;
  private static final long PAYMENT = 1L << 39;
  private static final Change[] CHANGES = Change.values();

  /**
   * @param likeness the same for its accounts either way round, and its amount with either sign
   * @param high of its position, with {@code low}
   */
  private record Event(
      long name,
      long image,
      boolean payment,
      long likeness,
      long version,
      long high,
      long low,
      int line,
      Change change,
      int sign,
      int payer,
      int unpaid) {
    /** What stands once it is applied. */
    long effect() {
      return payment ? image : 0;
    }

    boolean insertsPayment() {
      return change == Change.INSERT && payment;
    }
  }

  private static final Comparator<Event> BY_POSITION =
      Comparator.comparingLong(Event::high)
          .thenComparing(Event::low, Long::compareUnsigned)
          .thenComparing(event -> event.change != Change.OLD_IMAGE);

  private final InputFile file;
  private final FeedOrder order;
  private final Piles piles = new Piles(WIDTH);
  private final RowText text = new RowText();
  private final NavigableMap<Integer, String> refusals = new ConcurrentSkipListMap<>();
  private boolean needed;
  final Orphans orphans;
  final Zeros zeros;

  Changes(InputFile file, Layout layout) {
    this.file = file;
    order = new FeedOrder(layout);
    orphans = new Orphans(file, layout);
    zeros = new Zeros(file, layout);
  }

  void add(Posting row, long name, long content) {
    Facts facts = row.facts();
    Transfer paid = row.transfer();
    int sign = row.written().equals("0") ? 0 : row.isNegative() ? -1 : 1;
    needed |= sign == 0 || facts.change() != Change.NONE;
    long likeness =
        digest(paid.fromAccount())[0]
            + digest(paid.toAccount())[0]
            + digest(row.written().replace("-", ""))[1];
    BigInteger position = facts.position();
    long[] id = digest(facts.id());
    LongArrayList record = piles.add(id[0]);
    record.add(id[1]);
    record.add(name);
    record.add(content);
    record.add(likeness);
    record.add(facts.version());
    record.add(position == null ? NO_POSITION : position.shiftRight(Long.SIZE).longValue());
    record.add(position == null ? 0 : position.longValue());
    record.add(
        row.line()
            | (long) facts.change().ordinal() << 32
            | (facts.payment() ? PAYMENT : 0)
            | (sign + 1L) << 40
            | (long) paid.fromBank() << 48);
    record.add(facts.unpaid());
    orphans.see(facts.change());
  }

  private long[] digest(String field) {
    return text.clear().add(field).digest(0);
  }

  private static Event eventOf(long[] row, int at) {
    long packed = row[at + 8];
    return new Event(
        row[at + 2],
        row[at + 3],
        (packed & PAYMENT) != 0,
        row[at + 4],
        row[at + 5],
        row[at + 6],
        row[at + 7],
        (int) packed,
        CHANGES[(int) (packed >> 32) & 0xf],
        (byte) (packed >> 40) - 1,
        (int) (packed >> 48),
        (int) row[at + 9]);
  }

  /**
   * @throws Failure for the first row whose effect is unknown
   */
  void settle(Notes notes) {
    if (!needed) return;
    piles.forEach(pile -> {
      Piles.Numbers ids = new Piles.Numbers();
      BitSet once = new BitSet();
      BitSet often = new BitSet();
      pile.forEach((row, at) -> {
        int id = ids.of(row[at], row[at + 1]);
        (once.get(id) ? often : once).set(id);
      });
      Map<Integer, List<Event>> byId = new HashMap<>();
      pile.forEach((row, at) -> {
        int id = ids.of(row[at], row[at + 1]);
        Event event = eventOf(row, at);
        if (often.get(id)) {
          byId.computeIfAbsent(id, _ -> new ArrayList<>(2)).add(event);
        } else if (event.change.compareTo(Change.STATE) > 0) {
          settleId(List.of(event), notes);
        }
      });
      byId.values().forEach(events -> settleId(events, notes));
    });
    if (!refusals.isEmpty()) {
      throw new Failure(file.at(refusals.firstKey()) + ": " + refusals.firstEntry().getValue());
    }
  }

  private void settleId(List<Event> events, Notes notes) {
    Map<Long, Set<Long>> updated = new HashMap<>();
    Set<Integer> reversing = new HashSet<>();
    RowVersions<Long, Event> versions = new RowVersions<>();
    for (Event event : events) {
      if (event.change == Change.UPDATE) {
        updated.computeIfAbsent(event.version, _ -> new HashSet<>()).add(event.name);
        versions.addNew(event.name, event.version, event.image);
      }
      if (event.change == Change.OLD_IMAGE)
        versions.addOld(event.name, event.version, event.image, event);
      if (event.sign < 0) reversing.add(event.payer);
    }
    Map<Long, Event> renamed = new HashMap<>();
    versions.takeRenamed().forEach(old -> renamed.put(old.name, old));
    Map<Long, List<Event>> byName = new LinkedHashMap<>();
    for (Event event : events) {
      Event last = renamed.get(event.name);
      if (last != null && last.version == event.version && !last.equals(event)) {
        notes.leaveOut(event.line, Notes.Reason.REPLACED);
        continue;
      }
      Set<Long> names = updated.getOrDefault(event.version, Set.of());
      if (event.change == Change.OLD_IMAGE
          && !event.equals(last)
          && names.size() <= (names.contains(event.name) ? 1 : 0)) {
        notes.leaveOut(event.line, Notes.Reason.OLD_IMAGE);
        continue;
      }
      byName.computeIfAbsent(event.name, _ -> new ArrayList<>()).add(event);
      if (event.sign == 0 && reversing.contains(event.payer) && mayCorrect(event)) {
        refuse(event, Zeros.UNCLEAR);
      }
    }
    byName.values().forEach(namesakes -> leaveOutPurges(namesakes, notes));
    byName.values().removeIf(List::isEmpty);
    findOrphans(events, byName.values());
    byName.values().forEach(this::findZeros);
    for (List<Event> namesakes : byName.values()) {
      if (namesakes.size() > 1 && namesakes.getFirst().change != Change.NONE) {
        namesakes.stream()
            .collect(groupingBy(Event::version))
            .values()
            .forEach(tied -> order(tied, events, notes));
      }
    }
  }

  /**
   * The delete of a pending row leaves any payment, and that of a failed row one that was inserted
   * beside it.
   */
  private void leaveOutPurges(List<Event> namesakes, Notes notes) {
    if (namesakes.stream().allMatch(each -> each.unpaid == 0)) return;
    List<Event> events = new ArrayList<>(namesakes);
    events.removeIf(each -> each.version != Facts.NO_VERSION);
    boolean isLog = order.by() == By.POSITION && isPlaced(events);
    if (isLog) events.sort(BY_POSITION);
    int lastInsert = events.size() - 1;
    while (lastInsert >= 0 && !events.get(lastInsert).insertsPayment()) lastInsert--;
    Set<Event> purged = new HashSet<>();
    Set<Integer> shown = new HashSet<>();
    Set<Integer> besidePayment = new HashSet<>();
    Set<Integer> inserted = new HashSet<>();
    Set<Integer> inDoubt = new HashSet<>();
    // A net effect shows a deleted row as it last was, and never with a status set as it went.
    boolean areAllPurges =
        order.by() == By.NET
            && events.stream().allMatch(each -> each.change == Change.DELETE && each.unpaid != 0);
    boolean isMadeUnpaid = false;
    for (int at = 0; at < events.size(); at++) {
      Event event = events.get(at);
      // An update may have made the payment pending, and an insert may need the delete before it.
      boolean isPurged =
          event.unpaid == Facts.PENDING
              ? !isMadeUnpaid && at > lastInsert
              : besidePayment.contains(event.unpaid);
      if (event.change == Change.DELETE && (isPurged || areAllPurges)) {
        purged.add(event);
      } else if (event.change == Change.DELETE && inDoubt.contains(event.unpaid)) {
        refuse(
            event,
            "this deletes a row that is no payment, but an update may have booked that row. If the"
                + " payment stays, leave this row out. If it deletes the payment, add --correct.");
      } else if (removes(event)) {
        shown.remove(event.unpaid);
      } else if (event.unpaid != 0) {
        shown.add(event.unpaid);
        if (event.change == Change.INSERT) inserted.add(event.unpaid);
        // Inserts are otherwise taken by their lines, and a failed one may not follow a payment.
        if (event.change == Change.INSERT
            && at < lastInsert
            && event.line > events.get(lastInsert).line) purged.add(event);
      } else if (event.insertsPayment()) {
        besidePayment.addAll(shown);
      } else if (event.payment && besidePayment.isEmpty()) {
        // The update may also be of a retry, whose pending insert is never seen here.
        if (!file.corrects() && !isMirror(event))
          shown.stream().filter(inserted::contains).forEach(inDoubt::add);
        shown.clear();
      }
      if (!event.payment && !purged.contains(event)) inDoubt.clear();
      isMadeUnpaid = !event.payment && (isMadeUnpaid || event.change == Change.UPDATE);
    }
    purged.forEach(event -> notes.leaveOut(event.line, Notes.Reason.REPLACED));
    namesakes.removeAll(purged);
    if (namesakes.isEmpty() && !isLog) orphans.addPurge(events.getFirst().line);
  }

  private boolean isMirror(Event event) {
    return event.payer != Transfer.OUTSIDER && !file.owns(event.payer);
  }

  /** With a version, a pending refund is not left out, and has refused such a row already. */
  private void findZeros(List<Event> namesakes) {
    for (Event event : namesakes) {
      if (event.sign == 0
          && event.version == Facts.NO_VERSION
          && mayCorrect(event)
          && !isMirror(event))
        zeros.add(event.line, namesakes.stream().anyMatch(each -> each.payment && each.sign > 0));
    }
  }

  private static boolean isPlaced(List<Event> events) {
    return events.stream().allMatch(event -> event.high != NO_POSITION);
  }

  private boolean mayCorrect(Event event) {
    return file.corrects()
        || event.version != Facts.NO_VERSION
        || event.change.compareTo(Change.INSERT) > 0;
  }

  /** An old image or a delete would show what an update replaces. */
  private void findOrphans(List<Event> events, Collection<List<Event>> byName) {
    boolean isShown = events.stream().anyMatch(Changes::removes);
    Map<Long, Event> others = new HashMap<>();
    for (List<Event> namesakes : byName) {
      Event first = namesakes.getFirst();
      if (namesakes.stream().anyMatch(event -> event.change == Change.DELETE)) {
        orphans.addDelete(
            first.line, namesakes.stream().anyMatch(event -> event.change != Change.DELETE));
      }
      if (namesakes.stream().anyMatch(event -> event.change != Change.UPDATE)) {
        others.putIfAbsent(first.likeness, first);
        if (file.profile().idScope().isEmpty()) others.putIfAbsent((long) first.payer, first);
      }
    }
    for (List<Event> namesakes : byName) {
      Event first = namesakes.getFirst();
      if (!isShown && namesakes.stream().allMatch(event -> event.change == Change.UPDATE)) {
        orphans.addUpdate(
            first.line,
            mayPrecede(others.get(first.likeness), namesakes.getLast())
                || mayPrecede(others.get((long) first.payer), namesakes.getLast()));
      }
    }
  }

  private boolean mayPrecede(@Nullable Event other, Event update) {
    if (other == null) return false;
    boolean byRows = order.by() == By.ROWS || order.by() == By.DECLARATION;
    return !(byRows
        && other.change == Change.INSERT
        && other.version == Facts.NO_VERSION
        && file.isEarlier(update.line, other.line));
  }

  private static boolean removes(Event event) {
    return event.change == Change.DELETE || event.change == Change.OLD_IMAGE;
  }

  /** Of one name and one version, in the order of their lines. */
  private void order(List<Event> tied, List<Event> ofId, Notes notes) {
    Event first = tied.getFirst();
    if (tied.stream().allMatch(event -> event.effect() == first.effect())
        || tied.stream().allMatch(event -> event.change == Change.INSERT)) {
      return;
    }
    List<Event> sorted = new ArrayList<>(tied);
    boolean placed = isPlaced(tied);
    if (placed) sorted.sort(BY_POSITION);
    boolean known =
        switch (order.by()) {
          case DECLARATION -> true;
          case ROWS, POSITION -> isStrict(sorted, placed);
          case HINT -> sorted.equals(tied) && isStrict(sorted, placed);
          case IMAGES -> isStrict(sorted, placed) && isChain(ofId, first);
          case NET, UNKNOWN -> false;
        };
    Set<Event> standing = Set.copyOf(known ? sinceLastStart(sorted) : inAnyOrder(tied));
    for (Event event : tied) {
      if (!standing.contains(event)) {
        notes.leaveOut(event.line, Notes.Reason.REPLACED);
      }
    }
    if (standing.size() < tied.size()) {
      standing.stream().mapToInt(Event::line).min().ifPresent(notes::setCorrects);
    }
  }

  private static boolean isChain(List<Event> ofId, Event first) {
    List<Event> all =
        ofId.stream()
            .filter(event -> event.name == first.name && event.version == first.version)
            .toList();
    return IntStream.range(1, all.size())
        .allMatch(at -> {
          Event before = all.get(at - 1);
          Event next = all.get(at);
          return removes(next)
              ? !removes(before) && next.image == before.image
              : (next.change == Change.INSERT) == (before.change == Change.DELETE);
        });
  }

  /** The number of a part is no time, so across parts only the rows can bear their order out. */
  private boolean isStrict(List<Event> sorted, boolean placed) {
    return IntStream.range(1, sorted.size())
        .allMatch(at -> {
          Event before = sorted.get(at - 1);
          Event next = sorted.get(at);
          return (placed && BY_POSITION.compare(before, next) < 0)
              || file.isEarlier(before.line, next.line)
              || (before.change == Change.INSERT && next.change == Change.UPDATE)
              || (!removes(before) && next.change == Change.DELETE && next.image == before.image);
        });
  }

  /** A row starts anew with a snapshot, or with an insert after its delete. */
  private static List<Event> sinceLastStart(List<Event> sorted) {
    int start = sorted.size() - 1;
    while (start > 0
        && sorted.get(start).change != Change.STATE
        && !(sorted.get(start).change == Change.INSERT && removes(sorted.get(start - 1)))
        && sorted.get(start - 1).line < sorted.get(start).line) {
      start--;
    }
    return sorted.subList(start, sorted.size());
  }

  /** An update follows its insert in any order, and in a net effect what stays is the last. */
  private List<Event> inAnyOrder(List<Event> tied) {
    List<Event> last = new ArrayList<>(tied);
    if (order.by() == By.NET) last.removeIf(Changes::removes);
    if (last.stream().anyMatch(event -> event.change == Change.UPDATE)) {
      last.removeIf(event -> event.change == Change.INSERT);
    }
    for (Event event : last) {
      if (event.effect() != last.getFirst().effect()) {
        refuse(
            event,
            ("it changes the same row as %s, and nothing says which change came last. Name the column"
                    + " that orders them, as with --columns 'version=%s'. If all rows and parts are"
                    + " in order, add --columns version=.")
                .formatted(file.place(last.getFirst().line), order.column()));
        break;
      }
    }
    return last;
  }

  private void refuse(Event event, String cause) {
    refusals.put(event.line, cause);
    refusals.tailMap(refusals.firstKey(), false).clear();
  }

  @Override
  public void close() {
    piles.close();
  }
}
