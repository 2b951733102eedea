package org.crosscut.kafka;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.client.input.RowText;
import org.crosscut.ledger.rows.LoneRows.Judged;

/** Consecutive records of one partition, whose rows are of one kind and currency, as CSV. */
final class Batch {
  /** At three bytes each, and with one more record, it still fits a request. */
  private static final int MOST_CHARS = 800_000;

  /** Only passes offsets. */
  static final Batch EMPTY = new Batch(List.of(), 0);

  /** All that it spans, rows or not. */
  final List<Item> items;

  final List<Item> rows = new ArrayList<>();
  final byte[] csv;

  /** The one that any of its rows name, or "". */
  final String currency;

  private final IntList rowStarts = new IntArrayList();

  /** Takes as many of {@code waiting} as fit. */
  Batch(List<Item> waiting, int mostRows) {
    String named = "";
    String kind = "";
    String sequencedBy = "";
    Map<String, String> header = new LinkedHashMap<>();
    List<Judged> taken = new ArrayList<>();
    int count = 0;
    for (long chars = 0; count < waiting.size(); count++) {
      Item item = waiting.get(count);

      Judged row = item.row;
      if (row == null) continue;
      if (!rows.isEmpty()
          && (rows.size() >= mostRows
              || chars + (long) rows.size() * (header.size() + row.values().size()) > MOST_CHARS
              || differ(kind, row.kind())
              || differ(sequencedBy, row.sequencedBy())
              || differ(named, row.currency()))) {
        break;
      }
      kind = kind.isEmpty() ? row.kind() : kind;
      sequencedBy = sequencedBy.isEmpty() ? row.sequencedBy() : sequencedBy;
      named = named.isEmpty() ? row.currency() : named;
      rows.add(item);
      taken.add(row);
      for (int at = 0; at < row.values().size(); at++) {
        header.putIfAbsent(row.form().roles().get(at), row.form().names().get(at));
        chars += row.values().get(at).length();
      }
    }
    items = waiting.subList(0, count);
    currency = named;
    csv = taken.isEmpty() ? new byte[0] : write(header, taken);
  }

  /**
   * @param header by role, the name that the first row with it has
   */
  private byte[] write(Map<String, String> header, List<Judged> taken) {
    RowText text = new RowText();
    writeLine(List.copyOf(header.values()), text);
    List<String> roles = List.copyOf(header.keySet());
    for (Judged row : taken) {
      rowStarts.add(text.length);
      writeLine(
          row.form().roles().equals(roles)
              ? row.values()
              : roles.stream().map(row::valueOf).toList(),
          text);
    }
    return Arrays.copyOf(text.bytes, text.length);
  }

  /** "" goes with any. */
  private static boolean differ(String one, String other) {
    return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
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
