package org.crosscut.client.input;

import static org.crosscut.ledger.rows.Misread.show;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveComparator;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Holds one column of a row group against the least and the greatest value that the footer gives.
 * Without checksums, this is all that shows damage.
 */
final class ParquetRange {
  /** Their earlier versions, and other writers, have given wrong ranges for texts and decimals. */
  private static final Predicate<String> EXACT_WRITER =
      Pattern.compile("^parquet-(mr version 1\\.\\d\\d|cpp-arrow version (1[3-9]|[2-9]\\d))\\.")
          .asPredicate();

  /** A longer bound may have been shortened, and then is no value. */
  private static final int MOST_BYTES_KEPT_WHOLE = 12;

  private final String name;
  private final Object least;
  private final Object most;
  private final PrimitiveComparator<?> order;
  private boolean lacksLeast;
  private boolean lacksMost;

  private ParquetRange(String name, Statistics<?> stated, boolean exact) {
    this.name = name;
    least = stated.genericGetMin();
    most = stated.genericGetMax();
    order = stated.comparator();
    lacksLeast = exact && mustOccur(least);
    lacksMost = exact && mustOccur(most);
  }

  /** Null if the footer says nothing that can be relied on. */
  static @Nullable ParquetRange of(
      String name, @Nullable Statistics<?> stated, @Nullable String writer, boolean isAmount) {
    if (stated == null
        || !stated.hasNonNullValue()
        || stated.type().getPrimitiveTypeName() == PrimitiveTypeName.INT96) {
      return null;
    }
    boolean exact = writer != null && EXACT_WRITER.test(writer);
    boolean isPlain =
        stated.genericGetMin() instanceof Number least
            && stated.genericGetMax() instanceof Number most
            && least.doubleValue() <= most.doubleValue();
    return exact || (isAmount && isPlain) ? new ParquetRange(name, stated, exact) : null;
  }

  private static boolean mustOccur(Object bound) {
    return bound instanceof Integer
        || bound instanceof Long
        || (bound instanceof Binary bytes
            && bytes.length() > 0
            && bytes.length() <= MOST_BYTES_KEPT_WHOLE);
  }

  /** Takes the reader's present value. */
  void see(ColumnReader value) {
    if (value.getCurrentDefinitionLevel() < value.getDescriptor().getMaxDefinitionLevel()
        || (least instanceof Binary && value.getBinary().length() == 0)) {
      return;
    }
    int toLeast = compare(value, least);
    int toMost = compare(value, most);
    if (toLeast < 0 || toMost > 0) {
      throw ParquetFooter.damage(
          "column %s has a value outside the range that the footer gives".formatted(show(name)));
    }
    lacksLeast &= toLeast != 0;
    lacksMost &= toMost != 0;
  }

  private int compare(ColumnReader value, Object bound) {
    return switch (bound) {
      case Integer number -> order.compare(value.getInteger(), number.intValue());
      case Long number -> order.compare(value.getLong(), number.longValue());
      // A range leaves out NaN, and has either zero for both.
      case Double number -> (int) Math.signum(value.getDouble() - number);
      case Binary bytes ->
          value
              .getDescriptor()
              .getPrimitiveType()
              .<Binary>comparator()
              .compare(value.getBinary(), bytes);
      default -> 0;
    };
  }

  /** After the group's last row. */
  void finish() {
    if (lacksLeast || lacksMost) {
      throw ParquetFooter.damage(
          "column %s lacks a value that the footer gives".formatted(show(name)));
    }
  }
}
