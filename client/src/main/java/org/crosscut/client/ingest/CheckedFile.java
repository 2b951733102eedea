package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.Scratch;
import org.crosscut.client.Tasks;
import org.crosscut.client.ingest.Spool.Kind;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Notes;
import org.crosscut.client.input.SavedRows;
import org.crosscut.client.input.Settlement;
import org.crosscut.client.input.Transfer;
import org.jspecify.annotations.Nullable;

/** A file whose every row has been checked, and put into the spool of each bank that it goes to. */
final class CheckedFile implements AutoCloseable {
  /** In fewer rows, one bank is often at an end of each by chance. This only raises a question. */
  private static final int ROWS_THAT_SHOW_AN_OWNER = 10;

  final InputFile input;
  private final List<String> banks;
  private final boolean alone;
  private final Scratch scratch = new Scratch();
  private final Settlement settlement;
  private final Spool[] spools;
  private final List<Content> contents = new ArrayList<>();
  private final Set<Integer> days = new HashSet<>();
  private final long[] rowsWithBank;
  private final long[] onJoining;

  private final long[] withoutBanks;
  private final boolean[] paidByOthers;
  private InputFile.@Nullable Summary summary;
  private long rows;
  private long spooled;
  private long digestOfRows;

  /**
   * The rows that stand in one bank's spool.
   *
   * @param rows how many of each {@link Kind}
   * @param digest of all, in any order
   * @param ownedDigest of the owned ones
   * @param lastingDigest of all and of their standing, as if every bank were a member
   * @param withoutBanks see {@link Settlement.Line#withoutBanks}
   * @param days their booking days
   */
  record Content(
      int bank,
      List<Long> rows,
      long digest,
      long ownedDigest,
      long lastingDigest,
      long withoutBanks,
      Set<Integer> days) {
    long allRows() {
      return rows.stream().mapToLong(Long::longValue).sum();
    }

    long rows(Kind kind) {
      return rows.get(kind.ordinal());
    }
  }

  private CheckedFile(
      InputFile input,
      List<String> banks,
      boolean alone,
      @Nullable SavedRows saved,
      LongConsumer onRows) {
    this.input = input;
    this.banks = banks;
    this.alone = alone;
    settlement = new Settlement(input, this::add, alone, saved);
    spools = new Spool[banks.size()];
    for (int bank = 0; bank < spools.length; bank++) {
      spools[bank] =
          new Spool(
              scratch,
              more -> {
                spooled += more;
                onRows.accept(more);
              });
    }
    rowsWithBank = new long[banks.size()];
    onJoining = new long[banks.size()];

    withoutBanks = new long[banks.size()];
    paidByOthers = new boolean[banks.size()];
  }

  /**
   * @param alone whether its banks will never be sent any other rows
   * @param onRows hears how many more rows are spooled, or how many fewer if it begins again
   */
  static CheckedFile check(
      InputFile input, List<String> banks, boolean alone, LongConsumer onRows) {
    CheckedFile file = new CheckedFile(input, banks, alone, null, onRows);
    try {
      file.summary = file.settlement.readIfPlain();
      if (file.summary == null) {
        onRows.accept(-file.spooled);
        file.close();
        file = new CheckedFile(input, banks, alone, null, onRows);
        file.summary = file.settlement.read();
      }
      file.seal();
      return file;
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  /** The file as it reads beside what its banks have saved, which is mostly itself. */
  CheckedFile beside(SavedRows saved) {
    settlement.checkZeros(saved);
    if (alone || !settlement.dependsOnSavedRows()) return this;
    CheckedFile file = new CheckedFile(input, banks, false, saved, _ -> {});
    try {
      file.summary = file.settlement.read();
      file.seal();
      return file;
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  private void add(Settlement.Line row) {
    int payer = row.fromBank;
    int payee = row.toBank;
    if (hasChanges()) tellOtherBanks(row);
    if (payer == Transfer.OUTSIDER && payee == Transfer.OUTSIDER) return;
    Kind kind = payer == Transfer.OUTSIDER || payee == Transfer.OUTSIDER ? Kind.OUTSIDE : null;
    kind = row.trace ? Kind.TRACE : row.payment ? kind : Kind.NO_PAYMENT;
    if (input.owns(payer)) {
      spool(payer, row, kind == null ? Kind.OWNED : kind);
    }
    if (input.mirrors(payer, payee)) {
      spool(payee, row, kind == null ? Kind.MIRROR : kind);
      paidByOthers[payee] |= payer != Transfer.OUTSIDER;
    }
    rows++;
    digestOfRows += row.digest + row.onJoining;
  }

  /** A change may take its row from any bank that the file goes to. */
  private void tellOtherBanks(Settlement.Line row) {
    boolean isTold = row.fromBank != Transfer.OUTSIDER || row.toBank != Transfer.OUTSIDER;
    for (int bank = 0; bank < spools.length; bank++) {
      if (bank == row.fromBank || bank == row.toBank || bank != input.holder().orElse(bank))
        continue;
      spools[bank].addBare(row, isTold);
      isTold = true;
    }
  }

  private void spool(int bank, Settlement.Line row, Kind kind) {
    spools[bank].add(row, kind, bank != row.fromBank && input.owns(row.fromBank));
    rowsWithBank[bank]++;
    onJoining[bank] += row.onJoining;

    withoutBanks[bank] += row.withoutBanks;
  }

  private void seal() {
    List.of(spools).forEach(Spool::seal);
    List<Integer> concerned =
        IntStream.range(0, spools.length)
            .filter(bank -> spools[bank].batches() > 0)
            .boxed()
            .toList();
    contents.addAll(Tasks.map(concerned, this::contentOf));
    contents.forEach(content -> days.addAll(content.days));
  }

  private Content contentOf(int bank) {
    long[] counts = new long[Kind.values().length];
    long digest = 0;
    long ownedDigest = 0;
    long unpaid = 0;
    IntSet booked = new IntOpenHashSet();
    for (int batch = 0; batch < spools[bank].batches(); batch++) {
      for (Spool.Cursor row = spools[bank].rows(batch, notes()); row.next(); ) {
        counts[row.kind.ordinal()]++;
        digest += row.digest;
        booked.add(row.day);
        unpaid += row.kind == Kind.NO_PAYMENT ? row.digest : 0;
        ownedDigest += row.kind == Kind.OWNED ? row.digest : 0;
      }
    }
    return new Content(
        bank,
        Arrays.stream(counts).boxed().toList(),
        digest,
        ownedDigest,
        digest + unpaid + onJoining[bank],
        withoutBanks[bank],
        booked);
  }

  /** Refuses a file that is taken to be for all banks, but looks like one bank's export. */
  void refuseIfOneBanks() {
    int[] inEveryRow =
        IntStream.range(0, spools.length)
            .filter(bank -> input.holder().isEmpty() && rows > 0 && rowsWithBank[bank] == rows)
            .toArray();
    boolean byRows = rows >= ROWS_THAT_SHOW_AN_OWNER && inEveryRow.length == 1;
    for (int bank : inEveryRow) {
      if (input.isNamedAfter(bank) || (byRows && paidByOthers[bank])) {
        throw new Failure(
            ("whose file is %s? Every row has %s at one end. If it is that bank's own export, add"
                    + " --bank %2$s, or what others paid it would count twice. If it is the one"
                    + " file for all banks, add --all-banks.")
                .formatted(input.path(), banks.get(bank)));
      }
    }
  }

  InputFile.Summary summary() {
    return Objects.requireNonNull(summary);
  }

  /** One for each bank that it has rows for. */
  List<Content> contents() {
    return contents;
  }

  LoadNote.Extent extent() {
    return new LoadNote.Extent(settlement.allRows(), settlement.rowsOfNonMembers(), digestOfRows);
  }

  Spool spool(int bank) {
    return spools[bank];
  }

  List<String> banks() {
    return banks;
  }

  /** The booking days of all its rows. */
  Set<Integer> days() {
    return days;
  }

  Notes notes() {
    return settlement.notes();
  }

  /** See {@link Settlement#merged}. */
  List<String> merged(int line, byte[] row, int from, int length) {
    return settlement.merged(line, row, from, length);
  }

  String header() {
    return settlement.header();
  }

  boolean isCompared() {
    return settlement.isCompared();
  }

  boolean hasIds() {
    return settlement.hasIds();
  }

  boolean hasChanges() {
    return settlement.hasChanges();
  }

  boolean hasVersions() {
    return settlement.hasVersions();
  }

  @Override
  public void close() {
    settlement.close();
    scratch.close();
  }
}
