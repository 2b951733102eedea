package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.crosscut.ledger.Netting.Line;
import org.crosscut.ledger.TimedRows.End;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.RecordStore;
import org.crosscut.ledger.store.Records;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.SumSearch;
import org.crosscut.ledger.store.Tombstone;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;
import org.jspecify.annotations.Nullable;

/**
 * One account's rows as they were between two entries. It is opened under the ledger's lock, and
 * reads files only afterwards.
 *
 * <p>What a pair's sum of a day has beyond its {@link TimedRows} is a payment of that day. So rows
 * with only a day cost nothing more to save.
 */
final class AccountReading implements AutoCloseable {
  /** So many rows are listed each way, before a moment and again after it, and as many sums. */
  static final int MOST_LINES = 2048;

  /** So many of a merchant's rows are looked through for those of one pair. */
  private static final int MOST_LOOKED_AT = 2_000_000;

  /** One way's lines, and whether they are all. */
  record Side(List<Line> lines, boolean isWhole) {}

  /** Some other ends of one kind, which lie from {@code first} to {@code last}, unsigned. */
  record Only(Role role, int bank, int first, int last, IntPredicate others) {
    static Only of(End end) {
      return new Only(end.role(), end.bank(), end.other(), end.other(), one -> one == end.other());
    }

    static Only payersAt(int bank, IntPredicate tags) {
      return new Only(Role.MIRROR, bank, 0, -1, tags);
    }

    private boolean has(End end) {
      return end.role() == role && end.bank() == bank && others.test(end.other());
    }
  }

  private record PairDay(End end, int day) {}

  private final Accounts accounts;
  private final int account;
  private final int banks;
  private final List<Map.Entry<Integer, Integer>> shelvesByDay;
  private final RecordStore.Reading timed;
  private final List<SumSearch> sums = new ArrayList<>();
  private final Map<End, Party> parties = new HashMap<>();

  AccountReading(LedgerState state, int account, int banks) {
    this.account = account;
    this.banks = banks;
    accounts = state.books.accounts();
    shelvesByDay =
        state.timed.shelves().entrySet().stream()
            .sorted(Map.Entry.<Integer, Integer>comparingByValue().thenComparing(Map.Entry::getKey))
            .toList();
    BinMap byDay = state.books.binsByDay();
    timed = state.timed.open(account);
    try {
      for (int kind = Shards.OWNED; kind <= Shards.OUTSIDE; kind++) {
        sums.add(state.books.search(Shards.partition(kind, account), byDay));
      }
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
  }

  /**
   * @param only null for all pairs
   * @param around the rows nearest to this second since 1970 are read first
   */
  Side read(boolean isIn, @Nullable Only only, long around) {
    Search search = new Search(isIn, only);
    long day = Math.floorDiv(around, Payment.DAY_SECONDS);
    int second = Math.max(1, Math.floorMod(around, Payment.DAY_SECONDS));
    for (var shelf : shelvesByDay) {
      if (shelf.getValue() >= day) {
        search.readTimed(shelf, shelf.getValue() == day ? second : 1, Payment.DAY_SECONDS);
      }
    }
    search.room = MOST_LINES;
    for (var shelf : shelvesByDay.reversed()) {
      if (shelf.getValue() <= day) {
        search.readTimed(shelf, 1, shelf.getValue() == day ? second : Payment.DAY_SECONDS);
      }
    }
    search.takeBack();
    search.addRests();
    return new Side(search.lines, search.isWhole);
  }

  private final class Search {
    final boolean isIn;
    final @Nullable Only only;
    final List<Line> lines = new ArrayList<>();

    /** The days that have timed rows which are not among the lines. */
    final Set<Integer> cutDays = new HashSet<>();

    int room = MOST_LINES;
    int toLookAt = MOST_LOOKED_AT;
    boolean isWhole = true;

    Search(boolean isIn, @Nullable Only only) {
      this.isIn = isIn;
      this.only = only;
    }

    void readTimed(Map.Entry<Integer, Integer> shelf, int from, int to) {
      if (from >= to) return;
      for (Records record = open(shelf.getKey(), from, to); record.next(); ) {
        if (room == 0 || --toLookAt < 0) {
          cutDays.add(shelf.getValue());
          isWhole = false;
          return;
        }
        if (only != null && !only.has(End.ofNote(End.of(record)))) continue;
        lines.add(line(shelf, record));
        room--;
      }
    }

    private Records open(int shelf, int from, int to) {
      return timed.read(
          shelf, TimedRows.key(account, isIn, from), TimedRows.key(account, isIn, to));
    }

    private Line line(Map.Entry<Integer, Integer> shelf, Records record) {
      return new Line(
          End.ofNote(End.of(record)),
          shelf.getKey(),
          shelf.getValue(),
          TimedRows.second(record),
          TimedRows.check(record),
          TimedRows.amount(record).stripTrailingZeros());
    }

    /** Each record of a row that was taken back removes the earliest line that could be it. */
    void takeBack() {
      Set<Long> ends = new HashSet<>();
      Set<Integer> bins = new HashSet<>();
      lines.forEach(line -> ends.add(line.end().note()));
      lines.forEach(line -> bins.add(line.bin()));
      Map<Line, Integer> taken = new HashMap<>();
      int left = MOST_LOOKED_AT;
      for (var shelf : shelvesByDay) {
        if (!bins.contains(shelf.getKey())) continue;
        Records record = open(shelf.getKey(), TimedRows.TAKEN_BACK, TimedRows.TAKEN_BACK + 1);
        while (--left >= 0 && record.next()) {
          if (ends.contains(End.of(record))) taken.merge(line(shelf, record), 1, Integer::sum);
        }
      }
      isWhole &= left >= 0;
      if (taken.isEmpty()) return;
      List<Line> all = lines.stream().sorted(Comparator.comparingInt(Line::second)).toList();
      lines.clear();
      for (Line line : all) {
        if (taken.merge(line.at(TimedRows.TAKEN_BACK), -1, Integer::sum) < 0) lines.add(line);
      }
    }

    void addRests() {
      Map<PairDay, BigDecimal> listed = new HashMap<>();
      for (Line line : lines) {
        listed.merge(new PairDay(line.end(), line.day()), line.amount(), BigDecimal::add);
      }
      room = MOST_LINES;
      if (only != null) {
        addRests(only.role, only.bank, only.first, only.last, listed);
        return;
      }
      if (!isIn) addRests(Role.OWNED, 0, 0, Integer.MAX_VALUE, listed);
      for (int bank = 0; isIn && bank < banks; bank++) addRests(Role.MIRROR, bank, 0, -1, listed);
      room = MOST_LINES;
      addRests(isIn ? Role.FROM_OUTSIDER : Role.TO_OUTSIDER, 0, 0, 0, listed);
    }

    private long key(Role role, int bank, int other) {
      return switch (role) {
        case OWNED -> Shards.key(account, other);
        case MIRROR -> Mirrors.key(bank, account / Snapshot.SHARDS, other);
        case TO_OUTSIDER, FROM_OUTSIDER -> Shards.outsideKey(account, isIn);
      };
    }

    private void addRests(
        Role role, int bank, int first, int last, Map<PairDay, BigDecimal> listed) {
      int kind = role.isOutside() ? Shards.OUTSIDE : isIn ? Shards.MIRRORS : Shards.OWNED;
      long to = key(role, bank, last) + 1;
      LongPredicate wanted = key -> only == null || only.others.test(endOf(role, key).other());
      SumSearch.Found found =
          sums.get(kind).read(key(role, bank, first), to, wanted, room, MOST_LOOKED_AT);
      room -= found.sums().size();
      isWhole &= found.end() == to;
      found
          .sums()
          .forEach((place, sum) -> {
            int day = Bins.dayOf(place.number());
            // One pair's rows that were not reached are better known by their day than not at all.
            if (only == null && cutDays.contains(day)) return;
            End end = endOf(role, place.key());
            BigDecimal rest =
                sum.subtract(listed.getOrDefault(new PairDay(end, day), BigDecimal.ZERO));
            if (rest.signum() != 0) {
              lines.add(new Line(end, -1, day, Payment.NO_TIME, 0, rest.stripTrailingZeros()));
            }
          });
    }
  }

  private static End endOf(Role role, long key) {
    return switch (role) {
      case OWNED -> new End(role, 0, Run.minor(key));
      case MIRROR -> new End(role, Mirrors.bank(key), Mirrors.payerTag(key));
      case TO_OUTSIDER, FROM_OUTSIDER -> new End(role, 0, 0);
    };
  }

  /** Those that stand, oldest first. */
  List<Payment> payments(boolean isIn, List<Line> lines) {
    return Netting.net(lines).stream()
        .map(standing -> payment(isIn, standing))
        .sorted(Payment.OLDEST_FIRST)
        .toList();
  }

  Payment payment(boolean isIn, Netting.Standing standing) {
    Party own = party(new End(Role.OWNED, 0, account));
    Party other = party(standing.line().end());
    return isIn ? standing.between(other, own) : standing.between(own, other);
  }

  private Party party(End end) {
    if (end.role().isOutside()) return Party.OUTSIDER;
    if (end.role() == Role.MIRROR) return new Party(end.bank(), "", end.other());
    return parties.computeIfAbsent(
        end,
        _ -> {
          byte[] id = accounts.name(end.other());
          return new Party(
              accounts.bank(end.other()),
              Tombstone.isRest(id, 0, id.length) ? "" : new String(id, UTF_8),
              Books.payerTag(id, 0, id.length));
        });
  }

  @Override
  public void close() {
    timed.close();
    sums.forEach(SumSearch::close);
  }
}
