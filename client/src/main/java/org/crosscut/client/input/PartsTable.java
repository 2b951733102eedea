package org.crosscut.client.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.input.Parts.Part;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Medium;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Row;
import org.jspecify.annotations.Nullable;

/** The rows of all {@link Parts}, one part after the other. */
final class PartsTable implements Table {
  private final Parts parts;
  private final InputOptions options;
  private final @Nullable String holder;
  private final Dossier dossier;
  private final Table first;
  private final Layout layout;
  private final Set<String> remarks = new LinkedHashSet<>();
  private Table table;
  private int index;
  private long linesBefore;
  private boolean someEndLine;
  private @Nullable Path unended;
  private String[] partition = {};

  /** For each column, its place in the present part, or -1. Null if that has just those. */
  private int @Nullable [] places;

  PartsTable(Parts parts, InputOptions options, @Nullable String holder, Dossier dossier)
      throws IOException {
    this.dossier = dossier;
    this.parts = parts;
    this.options = options;
    this.holder = holder;
    List<String> header = parts.header;
    if (header == null) {
      header = allColumns();
      parts.header = header;
    }
    first = open(parts.all.getFirst(), null);
    table = first;
    layout =
        header.equals(first.layout().header())
            ? first.layout()
            : new Layout(header, 0, options.profile(), Medium.FILE, holder != null);
    begin();
  }

  /** A column may be added to a table, and its older parts stay as they are. */
  private List<String> allColumns() throws IOException {
    SequencedMap<String, String> columns = new LinkedHashMap<>();
    Set<List<String>> seen = new HashSet<>();
    for (Part part : parts.all) {
      if (Format.of(part.file()) == Format.XML && !seen.add(part.columns())) continue;
      try (Table one = open(part, null)) {
        List<String> header = one.layout().header();
        List<String> keys = keysOf(header);
        for (int field = 0; field < header.size(); field++) {
          columns.putIfAbsent(keys.get(field), header.get(field));
        }
      }
    }
    return List.copyOf(columns.values());
  }

  /** Tells apart columns of one name. */
  private static List<String> keysOf(List<String> header) {
    Map<String, Integer> times = new HashMap<>();
    return header.stream()
        .map(Row::simplify)
        .map(name -> name + " " + times.merge(name, 1, Integer::sum))
        .toList();
  }

  /** A layout takes longer to make than a small message does to read, so one may be given. */
  private Table open(Part part, @Nullable Layout ofMessages) {
    try {
      if (ofMessages != null) return new MessageTable(part.file(), holder, ofMessages, dossier);
      boolean backslashes = Format.of(part.file()) == Format.TEXT && parts.hasBackslashes(part);
      return Table.open(part.file(), options, holder, part.columns(), backslashes, dossier);
    } catch (IOException | Misread | BadInput | UncheckedIOException bad) {
      throw InputFile.failure(part.file(), Format.of(part.file())::place, bad);
    }
  }

  private void begin() throws IOException {
    Part part = parts.all.get(index);
    parts.begins(part, linesBefore);
    partition = part.partition().values().toArray(String[]::new);
    places = null;
    if (table.hasTypedAmounts() != hasTypedAmounts()
        || table.suggestsDecimalComma() != suggestsDecimalComma()) {
      throw differs(
          "its columns' types or its separator are not those of " + parts.all.getFirst().file());
    }
    if (table.layout().header().equals(layout.header())) return;
    int[] found =
        keysOf(layout.header()).stream()
            .mapToInt(keysOf(table.layout().header())::indexOf)
            .toArray();
    for (int field = 0; field < found.length; field++) {
      if (found[field] < 0 && layout.needs(field)) {
        throw differs(
            "its columns are not those of the other parts, since it lacks "
                + Misread.show(layout.header().get(field)));
      }
    }
    if (!table.layout().currencyOfHeading().equals(layout.currencyOfHeading())) {
      throw differs("its amounts are headed by another currency than the other parts'");
    }
    places = found;
  }

  private Failure differs(String how) throws IOException {
    table.close();
    return new Failure(parts.all.get(index).file() + ": " + how + ". Load them apart.");
  }

  @Override
  public @Nullable TableRow next() {
    try {
      TableRow row = table.next();
      for (; row == null && index + 1 < parts.all.size(); row = table.next()) {
        goOn();
      }
      if (row == null) requireLikeEnds();
      return row == null ? null : widened(row);
    } catch (IOException | Misread | UncheckedIOException bad) {
      throw InputFile.failure(parts.all.get(index).file(), table::place, bad);
    }
  }

  /** One writer ends the last line of all its parts, or of none. */
  private void requireLikeEnds() {
    if (table instanceof TextTable text && text.hasRows()) {
      someEndLine |= text.endsLine();
      if (!text.endsLine()) unended = parts.all.get(index).file();
    }
    if (someEndLine && unended != null) {
      throw new Failure(
          unended
              + " has no last line end, as other parts do, so it may be cut short. If it is whole, end the line.");
    }
  }

  private void goOn() throws IOException {
    requireLikeEnds();
    linesBefore += table.line();
    remarks.addAll(table.remarks());
    table.close();
    Part last = parts.all.get(index++);
    Part part = parts.all.get(index);
    boolean alike =
        table instanceof MessageTable
            && Format.of(part.file()) == Format.XML
            && part.columns().equals(last.columns());
    table = open(part, alike ? table.layout() : null);
    begin();
  }

  private TableRow widened(TableRow row) {
    String[] values = row.values();
    if (partition.length > 0 || places != null) {
      int own = table.layout().header().size() - partition.length;
      values = new String[layout.header().size()];
      for (int field = 0; field < values.length; field++) {
        int place = places == null ? field : places[field];
        values[field] = place < own ? row.bare(place) : partition[place - own];
      }
    }
    return new TableRow(values, linesBefore + row.line(), row.spansLines());
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public List<String> remarks() {
    remarks.addAll(table.remarks());
    parts.passedOver.forEach(
        (why, files) -> remarks.add("passed over %,d of its parts (%s).".formatted(files, why)));
    return List.copyOf(remarks);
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
  public @Nullable Reference reference() {
    return table.reference();
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
