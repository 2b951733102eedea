package org.crosscut.bank.flows;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.Books;
import org.crosscut.ledger.NamePage;
import org.crosscut.protocol.RoundSpec;

/** Each account of the ledger's dictionary, by its number there: its bank, and a tag of its id. */
final class Directory {
  private static final int BANK_NUMBERS = 256;

  private final Voters voters;
  private final int bank;
  private final short[] holders;
  private final int[] places;
  private final int[] tags;
  private final IntSet watched = new IntOpenHashSet();
  private final int own;

  Directory(RoundSpec spec, int bank, FlowBrief brief, Voters voters) {
    this.voters = voters;
    this.bank = bank;
    this.holders = new short[brief.accounts()];
    Arrays.fill(holders, (short) -1);
    this.tags = new int[brief.accounts()];
    this.places = IntStream.range(0, BANK_NUMBERS).map(spec::placeOf).toArray();
    Parallel.forEach(NamePage.count(size()), this::read);
    this.own = (int) IntStream.range(0, size()).filter(this::isOwn).count();
    if (!brief.watched().isEmpty()) find(Set.copyOf(brief.watched()));
  }

  private void read(int page) {
    int first = page * NamePage.ACCOUNTS;
    new NamePage(voters.namePage(page))
        .forEach((place, number, name, from, to) -> {
          holders[first + place] = (short) placeOf(number);
          tags[first + place] = Books.payerTag(name, from, to);
        });
  }

  private void find(Set<String> ids) {
    IntSet wanted = new IntOpenHashSet();
    ids.stream()
        .map(id -> id.getBytes(UTF_8))
        .forEach(id -> wanted.add(Books.payerTag(id, 0, id.length)));
    BitSet likely = new BitSet();
    IntStream.range(0, size())
        .filter(a -> wanted.contains(tags[a]) && isOwn(a))
        .forEach(likely::set);
    ids(likely)
        .forEach((account, id) -> {
          if (ids.contains(id)) watched.add((int) account);
        });
  }

  int size() {
    return tags.length;
  }

  /** This bank's place in the round. */
  int bank() {
    return bank;
  }

  /** How many are this bank's. */
  int own() {
    return own;
  }

  /** Its bank's place in the round, or -1 if it has none. */
  int bankOf(int account) {
    return holders[account];
  }

  int placeOf(int bankNumber) {
    return places[bankNumber];
  }

  boolean isOwn(int account) {
    return bankOf(account) == bank;
  }

  /** The same at every bank that knows the account, and all that a mirror keeps of its payer. */
  int tag(int account) {
    return tags[account];
  }

  boolean isWatched(int account) {
    return !watched.isEmpty() && watched.contains(account);
  }

  /** Reads the ids of some accounts. */
  Map<Integer, String> ids(BitSet accounts) {
    Map<Integer, String> ids = new ConcurrentHashMap<>();
    int[] pages =
        accounts.stream().map(account -> account / NamePage.ACCOUNTS).distinct().toArray();
    Parallel.forEach(
        pages.length,
        i ->
            new NamePage(voters.namePage(pages[i]))
                .forEach((place, _, name, from, to) -> {
                  int account = pages[i] * NamePage.ACCOUNTS + place;
                  if (accounts.get(account))
                    ids.put(account, new String(name, from, to - from, UTF_8));
                }));
    return ids;
  }
}
