package org.crosscut.bank.standing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.NamePage;

/**
 * The holders of the accounts that had no vertex at a pin. A few thousand newcomers among them
 * would otherwise make a round read the whole dictionary.
 *
 * <pre>
 * Content = ids:ints holders:ints        the ids ascend
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent")
record Unplaced(int[] ids, int[] holders) {
  static final String FILE = "unplaced";

  static Unplaced of(ShareSource source, int[] vertexOfId) {
    List<Unplaced> pages =
        Parallel.mapWithWaits(
            NamePage.count(vertexOfId.length), page -> of(source, vertexOfId, page));
    return new Unplaced(
        Tables.join(pages.stream().map(Unplaced::ids).toList()),
        Tables.join(pages.stream().map(Unplaced::holders).toList()));
  }

  private static Unplaced of(ShareSource source, int[] vertexOfId, int page) {
    ShareSource.Names names = source.names(page);
    IntArrayList ids = new IntArrayList();
    int first = page * NamePage.ACCOUNTS;
    for (int id = first;
        id < first + Math.min(NamePage.ACCOUNTS, vertexOfId.length - first);
        id++) {
      if (vertexOfId[id] < 0 && names.holder(id) != ShareSource.NOBODY) ids.add(id);
    }
    return new Unplaced(ids.toIntArray(), ids.intStream().map(names::holder).toArray());
  }

  /** {@link ShareSource#NOBODY} for any other id. */
  int holder(int id) {
    int found = Arrays.binarySearch(ids, id);
    return found < 0 ? ShareSource.NOBODY : holders[found];
  }

  ByteWriter write() {
    return new ByteWriter().writeInts(ids).writeInts(holders);
  }

  static Unplaced read(ByteReader in) {
    return new Unplaced(in.readInts(), in.readInts());
  }
}
