package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Segments;
import org.crosscut.base.files.Spill;
import org.crosscut.ledger.NamePage;
import org.jspecify.annotations.Nullable;

/**
 * The names of a bank's accounts and ghosts, which the heap holds only a page at a time. The
 * dictionary's pages are read from the voters whenever they are needed. Names that only peers knew
 * follow, with further ids, in pages of a temporary file. Any thread may call.
 */
public final class NameSource implements AutoCloseable {
  /** Hears of a name. The bytes are only lent. */
  interface Visitor {
    void visit(int tag, byte[] name, int from, int to);
  }

  private final IntFunction<byte[]> dictionary;
  private final int dictionaryPages;

  /** Each page's first id, and then the number of ids. */
  private final IntArrayList firstId = new IntArrayList();

  /** Where each added page begins in the file, and where the last ends. */
  private final LongArrayList offsets = LongArrayList.of(0);

  private @Nullable Spill added;

  /** {@code dictionary} gives the {@link NamePage}s of so many accounts. */
  public NameSource(int accounts, IntFunction<byte[]> dictionary) {
    this.dictionary = dictionary;
    this.dictionaryPages = NamePage.count(accounts);
    for (int page = 0; page < dictionaryPages; page++) firstId.add(page * NamePage.ACCOUNTS);
    firstId.add(accounts);
  }

  /** Gives these the next ids. */
  synchronized void add(List<byte[]> names) {
    if (names.isEmpty()) return;
    if (added == null) added = new Spill();
    added.append(ByteBuffer.wrap(Segments.write(new ByteWriter(), names).toArray()));
    offsets.add(added.size());
    firstId.add(firstId.topInt() + names.size());
  }

  /** All ids are below this. */
  public synchronized int ids() {
    return firstId.topInt();
  }

  synchronized int pages() {
    return firstId.size() - 1;
  }

  synchronized int firstId(int page) {
    return firstId.getInt(page);
  }

  synchronized int pageOf(int id) {
    int found = Arrays.binarySearch(firstId.elements(), 0, firstId.size(), id);
    return found < 0 ? -found - 2 : found;
  }

  /** Visits the page's names whose tags are not negative. If there is none, it is not read. */
  void forEach(int page, IntUnaryOperator tagOfId, Visitor visitor) {
    int first = firstId(page);
    int[] places = new int[firstId(page + 1) - first];
    int[] tags = new int[places.length];
    // In a loop of its own, so that the misses of the cache overlap.
    for (int place = 0; place < tags.length; place++)
      tags[place] = tagOfId.applyAsInt(first + place);
    int count = 0;
    for (int place = 0; place < tags.length; place++) {
      int tag = tags[place];
      places[count] = place;
      tags[count] = tag;
      count += ~tag >>> 31;
    }
    if (count > 0 && page < dictionaryPages) {
      visit(new NamePage(dictionary.apply(page)), count, places, tags, visitor);
    } else if (count > 0) {
      List<byte[]> names = Segments.read(new ByteReader(addedPage(page - dictionaryPages)));
      for (int i = 0; i < count; i++) {
        visitor.visit(tags[i], names.get(places[i]), 0, names.get(places[i]).length);
      }
    }
  }

  private static void visit(NamePage names, int count, int[] places, int[] tags, Visitor visitor) {
    for (int i = 0; i < count; i++) {
      visitor.visit(tags[i], names.bytes(), NamePage.NAME_FROM, names.read(places[i]));
    }
  }

  private synchronized byte[] addedPage(int page) {
    byte[] bytes = new byte[(int) (offsets.getLong(page + 1) - offsets.getLong(page))];
    Objects.requireNonNull(added).read(offsets.getLong(page), ByteBuffer.wrap(bytes));
    return bytes;
  }

  @Override
  public synchronized void close() {
    if (added != null) added.close();
  }
}
