package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Transfer;
import org.crosscut.upgrade.OldFile;

/**
 * Keeps a file that an earlier release loaded from being added again. A job may have had {@code
 * --as-new} all along, under which that release still left out what it surely had.
 */
final class OldFileSearch {
  private final List<String> banks;

  /** Where the input has the first and last transfers of old files. */
  private final Long2ObjectMap<LongSet> places = new Long2ObjectOpenHashMap<>();

  private long rows;

  private OldFileSearch(List<String> banks) {
    this.banks = banks;
  }

  /** Reads the input once more, unless none of its banks has such a file. */
  static void refuseIfLoaded(
      InputFile input, List<Share> shares, List<String> banks, String loadId) {
    List<OldFile> loaded =
        shares.stream()
            .flatMap(share -> share.holdings.loads().stream())
            .flatMap(load -> OldFile.of(load.note()).stream())
            .filter(old -> loadId.isEmpty() || old.loadId() == OldFile.digest(loadId))
            .distinct()
            .toList();
    if (loaded.isEmpty()) return;
    OldFileSearch search = new OldFileSearch(banks);
    for (OldFile old : loaded) {
      search.places.put(old.first(), new LongOpenHashSet());
      search.places.put(old.last(), new LongOpenHashSet());
    }
    input.read(search::see);
    for (OldFile old : loaded) {
      if (search.has(old)) {
        throw new Failure(
            ("%s has the %,d rows that an earlier release loaded from %s, by the first and last of"
                    + " them. Leave those out. If they are further transfers, give a new --load-id"
                    + " beside --as-new. Nothing was saved.")
                .formatted(input.path(), old.rows(), old.path()));
      }
    }
  }

  private void see(Transfer row) {
    if (row.isOutside()) return;
    String accounts =
        String.join(
            ",",
            banks.get(row.fromBank()),
            row.fromAccount(),
            banks.get(row.toBank()),
            row.toAccount());
    LongSet found = places.get(OldFile.rowDigest(accounts, row.amount()));
    if (found != null) found.add(rows);
    rows++;
  }

  /** Whether both are as far apart as they were, or anywhere among as many rows. */
  private boolean has(OldFile old) {
    LongSet firsts = places.get(old.first());
    LongSet lasts = places.get(old.last());
    return firsts.longStream().anyMatch(first -> lasts.contains(first + old.rows() - 1))
        || (rows == old.rows() && !firsts.isEmpty() && !lasts.isEmpty());
  }
}
