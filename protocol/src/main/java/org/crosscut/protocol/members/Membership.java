package org.crosscut.protocol.members;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;

/**
 * Every bank that has ever been a member, by its permanent number. The list only grows, and a bank
 * that has left never returns. So any two of a consortium's can be {@linkplain #merged merged}, in
 * any order.
 */
public record Membership(List<Bank> banks) {
  /** With those that have left. A ledger stores a bank's number in a byte. */
  public static final int MOST_BANKS = 256;

  /** Up to here, all pairs of banks can afford heartbeats and threads of their own. */
  private static final int MOST_IN_CLOSE_TOUCH = 16;

  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}_. &+-]{0,47}");
  private static final int DIGEST_DIGITS = 12;

  /**
   * @param contact absent for a bank that the sites' configuration lists from the start
   */
  public record Bank(String name, @Nullable Contact contact, boolean left) {}

  /**
   * Stands for a membership in heartbeats.
   *
   * @param changes how many banks have been admitted, and how many have left
   */
  public record Edition(int changes, String digest) {}

  public Membership {
    if (banks.size() > MOST_BANKS) {
      throw new IllegalArgumentException("at most " + MOST_BANKS + " banks, got " + banks.size());
    }
    banks = List.copyOf(banks);
  }

  /** What a site goes by until it has logged one. It has no changes, so no other site takes it. */
  public static Membership configured(List<String> names) {
    return new Membership(names.stream().map(name -> new Bank(name, null, false)).toList());
  }

  /** Whether that could also name a folder, on any file system, and is not the hub's name. */
  public static boolean canName(String bank) {
    return NAME.matcher(bank).matches() && !bank.equalsIgnoreCase("hub");
  }

  /** Whether the site with this number is a member now. */
  public boolean has(int site) {
    return site >= 0 && site < banks.size() && !banks.get(site).left;
  }

  public boolean hasLeft(int site) {
    return site >= 0 && site < banks.size() && banks.get(site).left;
  }

  /** Whether it has every departure that the other has. */
  public boolean hasDeparturesOf(Membership other) {
    return IntStream.range(0, other.banks.size()).filter(other::hasLeft).allMatch(this::hasLeft);
  }

  /** The present members', ascending. */
  public List<Integer> numbers() {
    return IntStream.range(0, banks.size()).filter(this::has).boxed().toList();
  }

  /** The present members', in the order of their numbers. */
  public List<String> names() {
    return banks.stream().filter(bank -> !bank.left).map(Bank::name).toList();
  }

  /** By number, with those that have left. */
  public List<String> everyName() {
    return banks.stream().map(Bank::name).toList();
  }

  public String nameOf(int number) {
    return banks.get(number).name;
  }

  /** Also of a bank that has left; -1 for one that never was a member. */
  public int numberOf(String name) {
    return everyName().indexOf(name);
  }

  /** Whether so many banks leave the links between them silent: see journal/many-banks.md. */
  public static boolean isCrowd(int members) {
    return members > MOST_IN_CLOSE_TOUCH;
  }

  public int changes() {
    return banks.stream().mapToInt(b -> (b.contact == null ? 0 : 1) + (b.left ? 1 : 0)).sum();
  }

  public Edition edition() {
    return new Edition(changes(), Sha256.hexOf(Json.write(this)).substring(0, DIGEST_DIGITS));
  }

  /** Whether the motion can be the next change. The last member cannot leave. */
  public boolean allows(Motion motion) {
    return motion.admits()
        ? motion.number() == banks.size()
            && banks.size() < MOST_BANKS
            && numberOf(motion.name()) < 0
        : has(motion.number()) && numbers().size() > 1;
  }

  /** Whether the motion has been neither carried nor overtaken. */
  public boolean isOpen(Motion motion) {
    return motion.admits()
        ? motion.number() >= banks.size() && numberOf(motion.name()) < 0
        : has(motion.number());
  }

  /** With a motion that it {@link #allows}. */
  public Membership after(Motion motion) {
    List<Bank> next = new ArrayList<>(banks);
    if (motion.admits()) {
      next.add(new Bank(motion.name(), motion.contact(), false));
    } else {
      Bank leaver = banks.get(motion.number());
      next.set(motion.number(), new Bank(leaver.name, leaver.contact, true));
    }
    return new Membership(next);
  }

  /** Whether each number that both know means the same bank. */
  public boolean agreesWith(Membership other) {
    return IntStream.range(0, Math.min(banks.size(), other.banks.size()))
        .allMatch(number -> nameOf(number).equals(other.nameOf(number)));
  }

  /** With the other's changes too. It stays as it is if they disagree, or no member would stay. */
  public Membership merged(Membership other) {
    if (other.changes() == 0 || !agreesWith(other)) return this;
    if (changes() == 0) return other;
    List<Bank> all = new ArrayList<>(banks);
    for (int number = 0; number < other.banks.size(); number++) {
      Bank theirs = other.banks.get(number);
      if (number == all.size()) {
        all.add(theirs);
      } else if (theirs.left) {
        all.set(number, theirs);
      }
    }
    return all.stream().allMatch(Bank::left) ? this : new Membership(all);
  }
}
