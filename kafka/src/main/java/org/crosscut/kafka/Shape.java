package org.crosscut.kafka;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Layout;

/**
 * The fields that a record has. Records of several shapes share a batch only if none reads
 * differently for the empty cells that the others' fields give it.
 */
final class Shape {
  private static final Set<Column> MAY_BE_EMPTY =
      Set.of(Column.BOOKING_DATE, Column.VERSION, Column.CURRENCY);

  final List<String> names;
  final int amountField;

  /** The name of each field that has a meaning. */
  final Map<Column, String> columns = new EnumMap<>(Column.class);

  /** The fields for which an empty cell is not the same as none. */
  final Set<String> needed;

  Shape(Layout layout) {
    names = layout.header();
    amountField = layout.field(Column.AMOUNT);
    needed = new HashSet<>(layout.neededStandings());
    for (Column column : Column.values()) {
      if (layout.has(column)) {
        String name = names.get(layout.field(column));
        columns.put(column, name);
        if (!MAY_BE_EMPTY.contains(column)) needed.add(name);
      }
    }
  }
}
