package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.WrittenRow;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.upgrade.OldFile;

/**
 * Keeps a file that an earlier release loaded from being added again, whatever lets its rows pass a
 * bank's own check: {@code --as-new}, a changeover, disjoint sources, or their being mirrors. Of
 * such a file only the first and last transfer are known. That release read files otherwise, so
 * every row is tried as it is written, in each way that it may have been read.
 */
final class OldFileSearch {
  private final boolean mayTurnRows;

  /** The first day whose rows are sent. */
  private final int changeover;

  /** On which days the input has the first and last transfers of old files. */
  private final Long2ObjectMap<IntSortedSet> days = new Long2ObjectOpenHashMap<>();

  private OldFileSearch(Profile profile) {
    mayTurnRows = profile.minus() != null || profile.credits() != null;
    LocalDate first = profile.changeover();
    changeover = first == null ? Facts.UNDATED : (int) first.toEpochDay();
  }

  /** Reads the input once more, unless none of its banks has such a file. */
  static void refuseIfLoaded(InputFile input, List<Share> shares, Ingest.Order order) {
    OldFileSearch search = new OldFileSearch(input.profile());
    boolean isNamedNew = order.doubts() == Doubts.NEW && !order.loadId().isEmpty();
    List<OldFile> loaded =
        shares.stream()
            .flatMap(share -> share.holdings.loads().stream())
            .flatMap(load -> OldFile.of(load).stream())
            .filter(old -> !isNamedNew || old.loadId() == OldFile.digest(order.loadId()))
            .filter(old -> !old.isDated() || old.lastDay() >= search.changeover)
            .distinct()
            .toList();
    if (loaded.isEmpty()) return;
    for (OldFile old : loaded) {
      search.days.put(old.first(), new IntAVLTreeSet());
      search.days.put(old.last(), new IntAVLTreeSet());
    }
    input.readAsWritten(search::see);
    for (OldFile old : loaded) {
      if (search.wouldRepeat(old)) {
        throw new Failure(
            ("%s has rows that an earlier release loaded from %s, which had %,d. Take them out of the"
                    + " file, or give a --changeover after their last day. If they are further"
                    + " transfers, give a new --load-id beside --as-new. Nothing was saved.")
                .formatted(input.path(), old.path(), old.rows()));
      }
    }
  }

  private void see(WrittenRow row) {
    for (String from : ends(row.fromBank(), row.fromAccount())) {
      for (String to : ends(row.toBank(), row.toAccount())) {
        see(from + "," + to, row.amount(), row.day());
        if (mayTurnRows) {
          String turned = new BigDecimal(row.amount()).negate().toPlainString();
          see(from + "," + to, turned, row.day());
          see(to + "," + from, row.amount(), row.day());
          see(to + "," + from, turned, row.day());
        }
      }
    }
  }

  private static List<String> ends(String bank, String account) {
    String respelled = Ids.canonical(account);
    return respelled.equals(account)
        ? List.of(bank + "," + account)
        : List.of(bank + "," + account, bank + "," + respelled);
  }

  private void see(String accounts, String amount, int day) {
    IntSortedSet found = days.get(OldFile.rowDigest(accounts, amount));
    if (found != null) found.add(day);
  }

  /** One end alone may be a standing order, so it counts only on a day that the old file had. */
  private boolean wouldRepeat(OldFile old) {
    List<IntSortedSet> found =
        Stream.of(days.get(old.first()), days.get(old.last()))
            .filter(end -> !end.isEmpty())
            .toList();
    List<IntSortedSet> sent = found.stream().filter(end -> end.firstInt() >= changeover).toList();
    if (found.size() == 2) {
      return old.isDated() || !sent.isEmpty();
    }
    return sent.stream()
        .flatMapToInt(IntSortedSet::intStream)
        .anyMatch(day -> day >= old.firstDay() && day <= old.lastDay());
  }
}
