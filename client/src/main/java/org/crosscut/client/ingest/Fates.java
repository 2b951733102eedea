package org.crosscut.client.ingest;

import static java.util.stream.Collectors.joining;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.client.ingest.Spool.Batch;
import org.crosscut.client.ingest.Spool.Kind;
import org.crosscut.client.input.Sum;
import org.crosscut.ledger.Preview;
import org.crosscut.ledger.Preview.Known;
import org.crosscut.ledger.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * What became of the rows that a load took, in number and in money. A row that goes to two banks
 * counts once, at its payer's. Thread-safe.
 */
final class Fates {
  /** A line that is sent as two rows has the first fate of theirs. */
  enum Fate {
    NEW("new"),
    CORRECTING("corrections"),
    REPEATED("saved before"),
    LEFT_OUT("left out by their bank"),
    MIRROR("mirrors"),
    /** A receipt has only counts, and these are not what the dry run said of each row. */
    UNTOLD("that their bank only counted");

    private final String words;

    Fate(String words) {
      this.words = words;
    }
  }

  /** What becomes of a batch's row. */
  private interface Forecast {
    Fate of(int row, Kind kind);
  }

  private final Map<Fate, Sum> sums = new EnumMap<>(Fate.class);

  /**
   * @param preview null if the bank was empty
   * @param receipts of the batch
   * @param named whether it has ids. Equal rows with none may be added by each other's batches.
   */
  static Fates of(
      Spool.Cursor rows, Batch sent, @Nullable Preview preview, Tally receipts, boolean named) {
    Forecast forecast =
        named && receipts.repeated() == sent.lines().size()
            ? (_, _) -> Fate.REPEATED
            : forecast(sent, preview, receipts);
    Fates fates = new Fates();
    long[] told = new long[Fate.values().length];
    for (int at = 0; rows.next(); ) {
      Fate fate = Fate.UNTOLD;
      do {
        Fate own = forecast.of(at, rows.kind);
        told[own.ordinal()]++;
        if (own.compareTo(fate) < 0) fate = own;
      } while (sent.sequels().get(++at));
      if (rows.kind != Kind.TRACE && !rows.isCopy) {
        fates.add(rows.kind == Kind.MIRROR ? Fate.MIRROR : fate, new Sum(1, rows.amount()));
      }
    }
    boolean cameTrue =
        named
            ? told[Fate.NEW.ordinal()] == receipts.added()
                && told[Fate.CORRECTING.ordinal()] == receipts.corrected()
            : told[Fate.LEFT_OUT.ordinal()] == receipts.skipped();
    return cameTrue ? fates : fates.untold();
  }

  private static Forecast forecast(Batch sent, @Nullable Preview preview, Tally receipts) {
    if (preview == null) {
      if (receipts.skipped() == sent.lines().size()) return (_, _) -> Fate.LEFT_OUT;
      return (row, kind) ->
          kind == Kind.NO_PAYMENT
                  || kind == Kind.ELSEWHERE
                  || kind == Kind.TRACE
                  || sent.sequels().get(row)
              ? Fate.LEFT_OUT
              : Fate.NEW;
    }
    Known known = preview.known();
    if (known == null) {
      // Release 0.5 gives only counts, which tell if all rows fare alike.
      Receipt counts = preview.receipt();
      if (counts.repeated() == sent.lines().size()) return (_, _) -> Fate.REPEATED;
      return counts.repeated() == 0 ? forecast(sent, null, receipts) : (_, _) -> Fate.UNTOLD;
    }
    BitSet added = Known.rows(known.added());
    BitSet corrected = Known.rows(known.corrected());
    BitSet repeated = Known.rows(known.repeated());
    return (row, _) -> {
      if (added.get(row)) return Fate.NEW;
      if (corrected.get(row)) return Fate.CORRECTING;
      return repeated.get(row) ? Fate.REPEATED : Fate.LEFT_OUT;
    };
  }

  private Fates untold() {
    Fates fates = new Fates();
    fates.add(Fate.MIRROR, get(Fate.MIRROR));
    fates.add(Fate.UNTOLD, all().minus(get(Fate.MIRROR)));
    return fates;
  }

  synchronized Sum get(Fate fate) {
    return sums.getOrDefault(fate, Sum.NONE);
  }

  synchronized Sum all() {
    return Sum.of(sums.values());
  }

  private synchronized void add(Fate fate, Sum more) {
    sums.merge(fate, more, Sum::plus);
  }

  void add(Fates more) {
    for (Fate fate : Fate.values()) add(fate, more.get(fate));
  }

  /** What an overtaken attempt of this run changed, the last one has found saved. */
  void credit(Fates earlier) {
    for (Fate change : List.of(Fate.NEW, Fate.CORRECTING)) {
      add(change, earlier.get(change));
      add(Fate.REPEATED, Sum.NONE.minus(earlier.get(change)));
    }
  }

  /** A sentence whose parts add up. */
  @Override
  public String toString() {
    if (all().rows() == 0) return "No rows were taken.";
    if (get(Fate.REPEATED).rows() < 0) return untold().toString();
    return "The rows taken are %s: %s."
        .formatted(
            all(),
            Stream.of(Fate.values())
                .filter(fate -> get(fate).rows() > 0)
                .map(fate -> get(fate) + " " + fate.words)
                .collect(joining(", ")));
  }
}
