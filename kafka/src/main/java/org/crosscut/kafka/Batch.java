package org.crosscut.kafka;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.client.input.RowText;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.LoneRows.Judged;

/** Consecutive records of one partition, whose rows have one header and currency, as CSV. */
final class Batch {
  /** With one more record it still fits a request. */
  private static final int MOST_BYTES = 1_700_000;

  /** Only passes offsets. */
  static final Batch EMPTY = new Batch(List.of(), 0);

  private record Image(String id, long version) {}

  /** All that it spans, rows or not. */
  final List<Item> items;

  final List<Item> rows = new ArrayList<>();
  final byte[] csv;

  /** The one that any of its rows name, or "". */
  final String currency;

  private final IntList rowStarts = new IntArrayList();

  /** Takes as many of {@code waiting} as fit. */
  Batch(List<Item> waiting, int mostRows) {
    RowText text = new RowText();
    String named = "";
    Map<Image, Boolean> deletes = new HashMap<>();
    int count = 0;
    for (; count < waiting.size(); count++) {
      Item item = waiting.get(count);
      Judged row = item.row;
      if (row == null) continue;
      if (rows.isEmpty()) {
        writeLine(item.header, text);
      } else if (rows.size() >= mostRows
          || text.length > MOST_BYTES
          || meetsDelete(item.facts(), deletes)
          || !item.header.equals(rows.getFirst().header)
          || !(named.isEmpty() || row.currency().isEmpty() || named.equals(row.currency()))) {
        break;
      }
      named = named.isEmpty() ? row.currency() : named;
      rows.add(item);
      rowStarts.add(text.length);
      writeLine(row.values(), text);
    }
    items = waiting.subList(0, count);
    currency = named;
    csv = Arrays.copyOf(text.bytes, text.length);
  }

  /**
   * The bank reads a delete and a row of the same id and version together, if one batch has both.
   */
  private static boolean meetsDelete(Facts facts, Map<Image, Boolean> deletes) {
    if (facts.change() == Change.NONE) return false;
    boolean isDelete = facts.change() == Change.DELETE;
    Boolean earlier = deletes.put(new Image(facts.id(), facts.version()), isDelete);
    return earlier != null && earlier != isDelete;
  }

  private static void writeLine(List<String> cells, RowText text) {
    cells.forEach(text::add);
    text.bytes[text.length - 1] = '\n';
  }

  int firstRowWithCurrency() {
    return (int) rows.stream().takeWhile(row -> row.currency().isEmpty()).count();
  }

  /** The index of the row that is on this line of the text, counted from 1; 0 for the header. */
  int rowAt(long line) {
    int at = 0;
    for (long passed = 1; passed < line; at++) {
      passed += csv[at] == '\n' || (csv[at] == '\r' && csv[at + 1] != '\n') ? 1 : 0;
    }
    int row = Arrays.binarySearch(rowStarts.toIntArray(), at);
    return Math.max(0, row >= 0 ? row : -row - 2);
  }
}
