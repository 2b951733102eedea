package org.crosscut.bank.round.names;

import java.util.List;
import java.util.function.IntFunction;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.round.build.AccountHashes;
import org.crosscut.bank.round.build.Places;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Hasher;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.Names;

/**
 * One rank's range of the bank's dictionary, with each name hashed under its own bank's key. The
 * arrays are by id, counted from the first of its pages.
 *
 * @param badge the {@link AccountHashes}, and then zeros to the end of the last line
 * @param bin its slice's number times the number of banks, plus its bank's
 */
public record HashedPages(List<Names> pages, long[] badge, int[] bin) {
  /** Room for an IBAN. */
  private static final int BYTES_A_NAME = 24;

  /**
   * @param heard each bank's greeting
   * @param source gives a page, on several threads
   */
  public static HashedPages read(
      Places places, int bank, List<Greeting> heard, IntFunction<byte[]> source) {
    long[] badge = new long[places.idsHere()];
    int[] bin = new int[places.accountsHere()];
    Hasher[] order = heard.stream().map(holder -> holder.order().hasher()).toArray(Hasher[]::new);
    int slices = heard.get(bank).slices();
    IntFunction<Names> read =
        page -> {
          int first = page * NamePage.ACCOUNTS;
          int[] from = new int[Math.min(NamePage.ACCOUNTS, bin.length - first)];
          int[] to = new int[from.length];
          ByteWriter out = new ByteWriter(BYTES_A_NAME * from.length);
          new NamePage(source.apply(places.firstPage() + page))
              .forEach((place, holder, name, start, end) -> {
                from[place] = out.size();
                to[place] = out.writeRaw(name, start, end).size();
                bin[first + place] = holder;
              });
          Names names = new Names(out.toArray(), from, to);
          for (int place = 0; place < from.length; place++) {
            int holder = bin[first + place];
            long hash = names.hash(place, order[holder]);
            badge[first + place] = AccountHashes.of(hash, holder, bank);
            bin[first + place] = Names.rangeOf(hash, slices) * order.length + holder;
          }
          return names;
        };
    return new HashedPages(Parallel.map(NamePage.count(bin.length), read), badge, bin);
  }
}
