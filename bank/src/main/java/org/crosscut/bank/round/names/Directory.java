package org.crosscut.bank.round.names;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Alignment;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.KeyedHash;
import org.crosscut.bank.align.NameSource;
import org.crosscut.bank.align.Roll;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.NamePage;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * Every account of a bank's dictionary, hashed once under its own bank's key. It needs no pair,
 * holds no name, and takes 14 bytes an account. Every rank has all of it, since hashing a name
 * costs less than sending the hash.
 */
public final class Directory {
  private final int bank;
  private final boolean speaks;
  private final List<Greeting> greetings;
  private final Courier courier;
  private final Voters voters;

  /** By permanent number, a bank's place in the round, or -1. */
  private final int[] placeOfNumber;

  // By id.
  private final short[] holder;
  private long[] hash;
  private int[] check;

  private final boolean hasStrangers;
  private @Nullable Rolls sorted;

  private Directory(
      RoundSpec spec,
      int bank,
      boolean speaks,
      Greeting greeting,
      Courier courier,
      Voters voters,
      int accounts) {
    this.bank = bank;
    this.speaks = speaks;
    this.courier = courier;
    this.voters = voters;
    this.holder = new short[accounts];
    this.hash = new long[accounts];
    this.check = new int[accounts];
    // Only now, since fresh memory takes about as long as the peers.
    this.greetings = greeting.withPeers(courier, bank, spec.hub());
    this.placeOfNumber = IntStream.range(0, 1 << Byte.SIZE).map(spec::placeOf).toArray();
    KeyedHash[] hashers = greetings.stream().map(Greeting::hasher).toArray(KeyedHash[]::new);
    this.hasStrangers =
        Parallel.mapWithWaits(NamePage.count(accounts), page -> hashPage(page, hashers))
            .contains(true);
  }

  /** Greets the peers, waits for their keys and reads the dictionary. It needs no other rank. */
  public static Directory read(
      Team team,
      RoundSpec spec,
      int bank,
      Greeting greeting,
      Courier courier,
      Voters voters,
      int accounts) {
    if (team.rank() == 0) greeting.send(courier, bank, spec.hub());
    return new Directory(spec, bank, team.rank() == 0, greeting, courier, voters, accounts);
  }

  /** The dictionary's size. */
  public int accounts() {
    return holder.length;
  }

  /** The place of the account's bank in the round, or -1. */
  public int holder(int id) {
    return holder[id];
  }

  /** Random bits that follow from the account's name, and not from how ids were given out. */
  public long hash(int id) {
    return hash[id];
  }

  public boolean hasStrangers() {
    return hasStrangers;
  }

  /**
   * The own ids, and others' whose tags are not negative, by holder and then by hash. The hashes
   * are then no longer to be had by id.
   */
  public int[] sort(int[] tagOfId) {
    Rolls rolls = new Rolls(bank, greetings.size(), holder, hash, check, tagOfId);
    hash = new long[0];
    check = new int[0];
    sorted = rolls;
    return rolls.ids();
  }

  /**
   * Starts to agree the lists of ghosts with the peers. That work does not keep this directory.
   *
   * @param vertexOfId -1 for an account with no pair. The bank's own come first, block by block,
   *     and within a block as {@linkplain #sort sorted}. It must not change afterwards.
   * @param blockStarts each block's first vertex, and then the number of the bank's own
   */
  public Aside<RowMap> align(int[] vertexOfId, int[] blockStarts, Aligner.Outlook outlook) {
    List<Roll> rolls = Objects.requireNonNull(sorted).byBank();
    int[] own = rolls.get(bank).id();
    BitSet inShare = sorted.tagged(bank);
    NameSource names = new NameSource(accounts(), voters::namePage);
    Aligner aligner =
        new Aligner(courier, speaks, bank, greetings.get(bank).hasher(), rolls, names);
    MirroredPayees mirrored =
        new MirroredPayees(voters, placeOfNumber, greetings.size(), own, accounts());
    List<Long> cuts = greetings.stream().map(Greeting::cut).toList();
    return new Aside<>(
        "align",
        () ->
            seat(
                aligner,
                () -> aligner.run(inShare, mirrored::byPeer, outlook),
                cuts,
                vertexOfId,
                blockStarts));
  }

  private static RowMap seat(
      Aligner aligner,
      Supplier<Alignment> run,
      List<Long> cuts,
      int[] vertexOfId,
      int[] blockStarts) {
    try {
      Alignment agreed = run.get();
      int[][] ghosts = aligner.rolls().stream().map(Roll::id).toArray(int[][]::new);
      ghosts[aligner.bank()] = new int[0];
      aligner.rolls().clear();
      return new RowMap(cuts, aligner.names(), vertexOfId, blockStarts, agreed, ghosts);
    } catch (RuntimeException | Error e) {
      aligner.names().close();
      throw e;
    }
  }

  /** Returns whether any of the page's accounts is at a bank outside the round. */
  private boolean hashPage(int page, KeyedHash[] hashers) {
    int firstId = page * NamePage.ACCOUNTS;
    NamePage names = new NamePage(voters.namePage(page));
    boolean found = false;
    for (int at = 0, size = names.size(); at < size; at++) {
      int end = names.read(at);
      int place = end == 0 ? -1 : placeOfNumber[names.bank()];
      holder[firstId + at] = (short) place;
      if (place < 0) found |= end > 0;
      else hashers[place].hash(names.bytes(), NamePage.NAME_FROM, end, hash, check, firstId + at);
    }
    return found;
  }
}
