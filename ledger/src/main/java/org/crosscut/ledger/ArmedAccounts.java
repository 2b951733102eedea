package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of some accounts at this bank have had a payment saved or taken back. It is in memory
 * only, and for any thread but the log's. Ids are looked up by whoever asks for news, so the log's
 * thread only tests a bit for each account of a row.
 */
public final class ArmedAccounts {
  /** The numbers that one state of the ledger listens for. All calls are under its lock. */
  static final class Bell {
    /** It fits a core's second cache, and 100,000 accounts set a twentieth of it. */
    private static final int BITS = 1 << 21;

    private final long[] maybe = new long[BITS / Long.SIZE];
    private final IntSet armed = new IntOpenHashSet();
    private IntSet rung = new IntOpenHashSet();
    private int removals;

    boolean isSilent() {
      return armed.isEmpty();
    }

    void ring(int account) {
      if ((maybe[(account & BITS - 1) >>> 6] >>> account & 1) != 0 && armed.contains(account)) {
        rung.add(account);
      }
    }

    private void arm(int account) {
      armed.add(account);
      mark(account);
      rung.add(account);
    }

    private void mark(int account) {
      maybe[(account & BITS - 1) >>> 6] |= 1L << account;
    }

    private void disarm(int account) {
      armed.remove(account);
      if (++removals > armed.size() + 1000) {
        removals = 0;
        Arrays.fill(maybe, 0);
        armed.forEach(this::mark);
      }
    }

    private IntSet takeRung() {
      IntSet taken = rung;
      if (!taken.isEmpty()) rung = new IntOpenHashSet();
      return taken.isEmpty() ? IntSet.of() : taken;
    }
  }

  private final Ledger ledger;
  private final Map<String, Integer> numbers = new HashMap<>();

  /** One account may have been armed in several spellings. */
  private final Map<Integer, Set<String>> ids = new HashMap<>();

  private final Set<String> unknown = new HashSet<>();
  private final Set<String> fresh = new HashSet<>();
  private final List<Integer> disarmed = new ArrayList<>();
  private @Nullable Bell bell;

  /** How far the dictionary reached when the unknown ids were last looked for. */
  private int lookedAt = -1;

  ArmedAccounts(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The ledger need not know it yet. */
  public synchronized void add(String account) {
    fresh.add(account);
    if (!numbers.containsKey(account)) unknown.add(account);
  }

  public synchronized void remove(String account) {
    unknown.remove(account);
    fresh.remove(account);
    Integer number = numbers.remove(account);
    Set<String> spellings = ids.get(number);
    if (spellings != null && spellings.remove(account) && spellings.isEmpty()) {
      ids.remove(number);
      disarmed.add(number);
    }
  }

  /**
   * The accounts that have news since the last call. Each is also given once after it is added, and
   * after a restore or a sweep.
   */
  public synchronized Set<String> takeNews() {
    record Now(Bell bell, Accounts accounts) {}
    Now now = ledger.between(state -> new Now(state.bell, state.books.accounts()));
    if (now.bell != bell) {
      unknown.addAll(numbers.keySet());
      fresh.addAll(unknown);
      numbers.clear();
      ids.clear();
      disarmed.clear();
      bell = now.bell;
    }
    int reach = now.accounts.extent().cursor();
    List<String> sought =
        unknown.stream().filter(id -> reach != lookedAt || fresh.contains(id)).toList();
    int[] found =
        now.accounts.find(
            ledger.members().self(), sought.stream().map(RecentPayments::spelled).toList());
    lookedAt = reach;
    IntSet rung = ledger.between(_ -> rearm(now.bell, found));
    for (int at = 0; at < found.length; at++) {
      if (found[at] < 0) continue;
      unknown.remove(sought.get(at));
      numbers.put(sought.get(at), found[at]);
      ids.computeIfAbsent(found[at], _ -> new HashSet<>()).add(sought.get(at));
    }
    Set<String> news = new HashSet<>(fresh);
    fresh.clear();
    rung.forEach(number -> news.addAll(ids.getOrDefault(number, Set.of())));
    return news;
  }

  private IntSet rearm(Bell present, int[] found) {
    disarmed.forEach(present::disarm);
    disarmed.clear();
    for (int number : found) {
      if (number >= 0) present.arm(number);
    }
    return present.takeRung();
  }
}
