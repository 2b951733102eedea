package org.crosscut.client.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.crosscut.client.input.Parts.Part;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Misread;
import org.jspecify.annotations.Nullable;

/** The rows of all {@link Parts}, one part after the other. */
final class PartsTable implements Table {
  private final Parts parts;
  private final InputOptions options;
  private final @Nullable String holder;
  private final Table first;
  private Table table;
  private int index;
  private long linesBefore;
  private String[] partition = {};

  PartsTable(Parts parts, InputOptions options, @Nullable String holder) {
    this.parts = parts;
    this.options = options;
    this.holder = holder;
    first = open();
    table = first;
  }

  private Table open() {
    Part part = parts.all.get(index);
    parts.begins(part, linesBefore);
    partition = part.partition().values().toArray(String[]::new);
    try {
      // A layout takes longer to make than a small message does to read.
      if (index > 0
          && first instanceof MessageTable
          && Format.of(part.file()) == Format.XML
          && columnsOf(part).equals(columnsOf(parts.all.getFirst()))) {
        return new MessageTable(part.file(), options.profile(), holder, layout());
      }
      return Table.open(part.file(), options, holder, columnsOf(part));
    } catch (IOException | Misread | BadInput | UncheckedIOException bad) {
      throw InputFile.failure(part.file(), Format.of(part.file())::place, bad);
    }
  }

  private static List<String> columnsOf(Part part) {
    return List.copyOf(part.partition().keySet());
  }

  @Override
  public @Nullable TableRow next() {
    try {
      TableRow row = table.next();
      for (; row == null && index + 1 < parts.all.size(); row = table.next()) {
        goOn();
      }
      return row == null ? null : widened(row);
    } catch (IOException | Misread | UncheckedIOException bad) {
      throw InputFile.failure(parts.all.get(index).file(), table::place, bad);
    }
  }

  private void goOn() throws IOException {
    linesBefore += table.line();
    table.close();
    index++;
    table = open();
    List<String> header = table.layout().header();
    if (!header.equals(layout().header())
        || table.hasTypedAmounts() != hasTypedAmounts()
        || table.suggestsDecimalComma() != suggestsDecimalComma()) {
      throw InputFile.failure(
          parts.all.get(index).file(),
          table::place,
          new BadInput(
              "its columns %s, their types or its separator are not those of %s. Load the two apart."
                  .formatted(header, parts.all.getFirst().file())));
    }
  }

  private TableRow widened(TableRow row) {
    String[] values = row.values();
    if (partition.length > 0) {
      int own = layout().header().size() - partition.length;
      values = Arrays.copyOf(values, own + partition.length);
      Arrays.fill(values, Math.min(row.fields(), own), own, "");
      System.arraycopy(partition, 0, values, own, partition.length);
    }
    return new TableRow(values, linesBefore + row.line(), row.spansLines());
  }

  @Override
  public Layout layout() {
    return first.layout();
  }

  @Override
  public long line() {
    return linesBefore + table.line();
  }

  @Override
  public String place(long line) {
    return line == line()
        ? parts.place(parts.all.get(index).file(), table.line())
        : parts.place(line);
  }

  @Override
  public boolean suggestsDecimalComma() {
    return first.suggestsDecimalComma();
  }

  @Override
  public boolean hasTypedAmounts() {
    return first.hasTypedAmounts();
  }

  @Override
  public boolean isText() {
    return first.isText();
  }

  @Override
  public Entry entry() {
    return table.entry();
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
