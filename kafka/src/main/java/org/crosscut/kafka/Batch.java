package org.crosscut.kafka;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosscut.client.input.RowText;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Row;

/** Consecutive records of one partition, and their rows as CSV. */
final class Batch {
  /** With one more record, and with every byte doubled by quoting, it still fits a request. */
  private static final int MOST_BYTES = 1_700_000;

  private static final int MOST_CELLS = 400_000;

  /** All that it spans, rows or not. */
  final List<Item> items;

  final List<Item> rows = new ArrayList<>();
  final byte[] csv;

  private final Map<String, Integer> header = new LinkedHashMap<>();
  private final Map<Column, String> columns = new EnumMap<>(Column.class);
  private Set<String> needed = Set.of();

  /** For each shape, where its fields are in the header. */
  private final Map<Shape, int[]> places = new HashMap<>();

  private final IntList rowStarts = new IntArrayList();

  /** Takes as many of {@code waiting} as fit. */
  Batch(List<Item> waiting, int mostRows, Profile profile) {
    int count = 0;
    for (int bytes = 0; count < waiting.size(); count++) {
      Item item = waiting.get(count);
      if (item.shape == null) continue;
      boolean full =
          rows.size() == mostRows || bytes > MOST_BYTES || rows.size() * header.size() > MOST_CELLS;
      if (full || !admit(item.shape)) break;
      rows.add(item);
      bytes += item.record.value().length;
    }
    items = waiting.subList(0, count);
    if (rows.isEmpty()) nameAllColumns(profile);
    csv = write();
  }

  private boolean admit(Shape shape) {
    if (places.containsKey(shape)) return true;
    if (!rows.isEmpty() && !fits(shape)) return false;
    needed = shape.needed;
    columns.putAll(shape.columns);
    places.put(shape, shape.names.stream().mapToInt(this::place).toArray());
    return true;
  }

  private boolean fits(Shape shape) {
    return shape.needed.equals(needed)
        && rows.size() * (header.size() + shape.names.size()) <= MOST_CELLS
        && header.size() < RecordReader.MOST_FIELDS
        && shape.columns.entrySet().stream()
            .allMatch(
                own -> own.getValue().equals(columns.getOrDefault(own.getKey(), own.getValue())));
  }

  private int place(String name) {
    return header.computeIfAbsent(name, _ -> header.size());
  }

  /** A batch that only passes offsets still needs a header that the profile accepts. */
  private void nameAllColumns(Profile profile) {
    for (Column column : Column.values()) {
      String name = Row.simplify(profile.columns().getOrDefault(column, column.toString()));
      if (!name.isEmpty()) place(name);
    }
  }

  private byte[] write() {
    RowText text = new RowText();
    String[] cells = header.keySet().toArray(String[]::new);
    writeLine(cells, text);
    Shape shape = null;
    int[] place = {};
    for (Item row : rows) {
      if (!Objects.equals(row.shape, shape)) {
        shape = row.shape;
        place = Objects.requireNonNull(places.get(shape));
        Arrays.fill(cells, "");
      }
      for (int field = 0; field < place.length; field++) {
        cells[place[field]] = row.values[field];
      }
      rowStarts.add(text.length);
      writeLine(cells, text);
    }
    return Arrays.copyOf(text.bytes, text.length);
  }

  private static void writeLine(String[] cells, RowText text) {
    for (String cell : cells) {
      text.add(cell);
    }
    text.bytes[text.length - 1] = '\n';
  }

  boolean namesCurrency() {
    return columns.containsKey(Column.CURRENCY);
  }

  /** The index of the row that is on this line of the text, counted from 1; -1 for the header. */
  int rowAt(long line) {
    int at = 0;
    for (long passed = 1; passed < line; at++) {
      passed += csv[at] == '\n' || (csv[at] == '\r' && csv[at + 1] != '\n') ? 1 : 0;
    }
    int row = Arrays.binarySearch(rowStarts.toIntArray(), at);
    return row >= 0 ? row : -row - 2;
  }
}
