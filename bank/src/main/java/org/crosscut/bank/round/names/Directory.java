package org.crosscut.bank.round.names;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.KeyedHash;
import org.crosscut.bank.align.KeyedHashes;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.ledger.NamePage;
import org.crosscut.protocol.RoundSpec;

/**
 * Every account of a bank's dictionary, hashed under its own bank's key. It holds no name, and
 * takes 14 bytes an account.
 */
final class Directory {
  // By id.
  /** The place of the account's bank in the round, or -1. */
  final short[] holder;

  final long[] hash;
  final int[] check;

  /** Takes the memory, which lasts about as long as waiting for the peers' keys. */
  Directory(int accounts) {
    this.holder = new short[accounts];
    this.hash = new long[accounts];
    this.check = new int[accounts];
  }

  /** By permanent number, a bank's place in the round, or -1. */
  static int[] placesOfNumbers(RoundSpec spec) {
    return IntStream.range(0, 1 << Byte.SIZE).map(spec::placeOf).toArray();
  }

  void read(RoundSpec spec, List<Greeting> greetings, Voters voters) {
    int[] placeOfNumber = placesOfNumbers(spec);
    KeyedHash[] hashers = greetings.stream().map(Greeting::hasher).toArray(KeyedHash[]::new);
    Pool<KeyedHashes> scratch = new Pool<>(() -> new KeyedHashes(hashers, placeOfNumber));
    var _ =
        Parallel.mapWithWaits(
            NamePage.count(holder.length),
            page -> {
              NamePage names = new NamePage(voters.namePage(page));
              scratch.use(some -> some.hash(names, holder, hash, check, page * NamePage.ACCOUNTS));
              return page;
            });
  }
}
