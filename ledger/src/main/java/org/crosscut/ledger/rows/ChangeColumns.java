package org.crosscut.ledger.rows;

import static java.util.stream.Collectors.joining;
import static org.crosscut.ledger.rows.Misread.show;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/** Where the rows of a source with a {@link Profile#rowKey} have that key, and their sequence. */
public final class ChangeColumns {
  /** The {@link #keyName} of a key that is the transfer's id, within its whole source. */
  public static final String BY_ID = Column.TRANSACTION_ID.toString();

  /** In the batches of {@code ingest}: {@link Change#key}, and its {@link Sequence}. */
  public static final String OF_FILES = "crosscut_key,crosscut_sequence";

  /** In those of {@code consume}: any text here says that the row is a delete. */
  public static final String TOMBSTONE = "crosscut_tombstone";

  /** Delta's and SQL Server's numbers of commits, which also serve as the version. */
  static final List<String> COMMITS =
      List.of("commitversion", "syschangeversion", "committimestamp");

  /**
   * Places in a database's log, as SQL Server, Delta, Debezium, Qlik and Airbyte give them. They go
   * before a version of the row's own, which a delete does not raise. Oracle's SCN is none, since
   * several changes of a row may share one.
   */
  private static final List<String> POSITIONS =
      List.of(
          ("crosscutsequence seqval startlsn commitversion syschangeversion sourcelsn lsn"
                  + " sourcechangelsn changelsn headerchangeseq abcdclsn")
              .split(" "));

  private final Layout layout;
  private final Profile profile;
  private final Times times;
  private final List<String> keyNames;
  private final int[] key;
  private final int sequence;
  private final int tombstone;
  private final boolean isHex;

  ChangeColumns(Layout layout) {
    this.layout = layout;
    profile = layout.profile();
    times = new Times(profile.dateFormat());
    keyNames = profile.rowKey().stream().sorted(Comparator.comparing(ChangeColumns::own)).toList();
    int joined = layout.find("crosscutkey");
    key =
        joined == Layout.ABSENT
            ? keyNames.stream().mapToInt(this::fieldOf).toArray()
            : new int[] {joined};
    int version = layout.field(Column.VERSION);
    boolean isDeclared = !profile.columns().getOrDefault(Column.VERSION, "").isEmpty();
    sequence =
        (isDeclared ? Stream.<String>empty() : POSITIONS.stream())
            .mapToInt(layout::find)
            .filter(field -> field != Layout.ABSENT)
            .findFirst()
            .orElse(version);
    isHex = sequence != Layout.ABSENT && layout.header().get(sequence).startsWith("__$");
    tombstone = layout.find(Row.simplify(TOMBSTONE));
  }

  /** A nested field's own name. */
  public static String own(String name) {
    return Row.simplify(name.substring(name.lastIndexOf('.') + 1));
  }

  /** A part of the key goes by the source's name for its column, or else by Crosscut's. */
  private int fieldOf(String name) {
    int field = layout.find(Row.simplify(name));
    return field != Layout.ABSENT
        ? field
        : Stream.of(Column.values())
            .filter(column -> column.toString().equals(name))
            .mapToInt(layout::field)
            .findFirst()
            .orElse(Layout.ABSENT);
  }

  /** The same for each declaration of one key. It is stored. */
  public String keyName() {
    int id = layout.field(Column.TRANSACTION_ID);
    boolean isId =
        keyNames.equals(List.of(BY_ID)) || (key.length == 1 && key[0] == id && id != Layout.ABSENT);
    return isId ? BY_ID : keyNames.stream().map(ChangeColumns::own).collect(joining("+"));
  }

  /** The column of the sequence, or "" if there is none. */
  public String sequenceName() {
    return sequence == Layout.ABSENT ? "" : layout.header().get(sequence);
  }

  /** The fields of the key's parts, by the order in which they are joined. */
  public IntStream keyFields() {
    return IntStream.of(key);
  }

  boolean uses(int field) {
    return field == sequence || field == tombstone || keyFields().anyMatch(part -> part == field);
  }

  boolean saysDeleted(Row row) {
    return !row.bare(tombstone).isEmpty();
  }

  /**
   * @param idAt reads and checks the id in a field
   */
  String key(Row row, IntFunction<String> idAt) {
    StringBuilder joined = new StringBuilder();
    for (int part = 0; part < key.length; part++) {
      if (key[part] == Layout.ABSENT || row.bare(key[part]).isBlank()) {
        throw new Misread(
            Doubt.SHAPE,
            row.line(),
            "the row has no %s, which is declared as its key. Give every change its key, or declare another with %s"
                .formatted(show(keyNames.get(part)), layout.medium().declare("row_key", "NAME")));
      }
      String text = idAt.apply(key[part]);
      if (key.length == 1) return text;
      joined.append(text.length()).append(':').append(text);
    }
    return joined.toString();
  }

  /** Null if a batch's row has none, for the offsets of its stream to stand in. */
  @Nullable Sequence sequence(Row row) {
    if (profile.sequence() != null) return Sequence.of(profile.sequence());
    String text = row.bare(sequence).strip();
    if (text.isEmpty()) {
      if (layout.medium() == Medium.FILE) throw lacksSequence(row);
      return null;
    }
    Sequence read = Sequence.read(text, isHex, times);
    if (read == null) {
      throw new Misread(
          Doubt.SHAPE,
          row.line(),
          ("the sequence %s in column %s is no whole number below 2^128, position in a log, or time."
                  + " Name the column that orders changes with %s")
              .formatted(show(text), show(sequenceName()), declareVersion()));
    }
    return read;
  }

  public Misread lacksSequence(Row row) {
    String cause;
    if (sequence != Layout.ABSENT) {
      cause =
          "this change has no sequence in column %s. Fill it in, with 0 for a first snapshot's row"
              .formatted(show(sequenceName()));
    } else {
      cause =
          "nothing orders this change among those of its row. Name a column that rises with each of them, deletes too, with "
              + declareVersion()
              + (layout.medium() == Medium.FILE
                  ? ". If the file has one change a row, number each export with --sequence N, and a first snapshot with 0"
                  : ", or send the rows' offsets in the header Load");
    }
    return new Misread(Doubt.SHAPE, row.line(), cause);
  }

  private String declareVersion() {
    return layout.medium().declare("columns", Column.VERSION, "NAME");
  }
}
