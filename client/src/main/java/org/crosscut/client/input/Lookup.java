package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.ledger.Preview;
import org.jspecify.annotations.Nullable;

/** Finds out which of some rows their banks have, by dry runs. */
final class Lookup {
  /** So many of the longest rows fit a batch. */
  static final int MOST_ROWS = 2000;

  private record Asked(String text, int day, int peer, IntList places) {}

  /** Rows for one bank. Namesakes are in different rounds, or they would meet each other. */
  private record Round(int bank, int number) {}

  final SavedRows saved;
  private final InputFile file;
  private final RowForm form;

  Lookup(SavedRows saved, InputFile file, RowForm form) {
    this.saved = saved;
    this.file = file;
    this.form = form;
  }

  /** The places of the rows that are saved just so. An undated one is so on any day. */
  BitSet same(List<@Nullable Posting> rows) {
    return find(rows, true);
  }

  /** Of rows that are no payments: the places of those whose name a saved payment has. */
  BitSet paid(List<@Nullable Posting> rows) {
    return find(rows, false);
  }

  private BitSet find(List<@Nullable Posting> rows, boolean same) {
    Map<String, Asked> byText = new HashMap<>();
    Long2IntOpenHashMap namesakes = new Long2IntOpenHashMap();
    Map<Round, List<Asked>> rounds = new HashMap<>();
    for (int place = 0; place < rows.size(); place++) {
      Posting row = rows.get(place);
      if (row == null) continue;
      String text = form.textOf(row);
      Asked asked = byText.get(text);
      if (asked == null) {
        Transfer paid = row.transfer();
        boolean owned = file.owns(paid.fromBank());
        int peer = owned ? 2 * paid.toBank() : 2 * paid.fromBank() + 1;
        asked = new Asked(text, row.facts().day(), peer, new IntArrayList(1));
        byText.put(text, asked);
        int number = namesakes.addTo(form.nameOf(row)[0], 1);
        Round round = new Round(owned ? paid.fromBank() : paid.toBank(), number);
        rounds.computeIfAbsent(round, _ -> new ArrayList<>()).add(asked);
      }
      asked.places.add(place);
    }
    BitSet found = new BitSet();
    rounds.forEach((round, asked) -> {
      // Rows of one day and with one other bank tend to have come together.
      asked.sort(Comparator.comparingInt(Asked::day).thenComparingInt(Asked::peer));
      ask(round.bank, asked, same, found);
    });
    return found;
  }

  /** A voter of release 0.5 only counts, so rows that differ are halved. */
  private void ask(int bank, List<Asked> rows, boolean same, BitSet found) {
    StringBuilder csv = new StringBuilder(form.header()).append('\n');
    rows.forEach(row -> csv.append(row.text).append('\n'));
    Preview preview = saved.preview(bank, csv.toString().getBytes(UTF_8));
    if (preview == null) return;
    Preview.Known known = preview.known();
    int count = same ? preview.receipt().repeated() : preview.receipt().corrected();
    if (known != null) {
      Preview.Known.rows(same ? known.repeated() : known.corrected()).stream()
          .forEach(row -> rows.get(row).places.forEach(found::set));
    } else if (count >= rows.size()) {
      rows.forEach(row -> row.places.forEach(found::set));
    } else if (count > 0) {
      ask(bank, rows.subList(0, rows.size() / 2), same, found);
      ask(bank, rows.subList(rows.size() / 2, rows.size()), same, found);
    }
  }
}
