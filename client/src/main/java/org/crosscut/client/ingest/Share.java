package org.crosscut.client.ingest;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.crosscut.ledger.Feed;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Load;

/** A file's rows for one bank, and which of them the bank is found to have. */
final class Share {
  private final Filling file;
  private final Source source;
  private final int index;
  private final Bank bank;
  private final Holdings holdings;
  private final BitSet unsaved = new BitSet();
  private final boolean underOldKeys;
  private long reliesOn;

  /** Asks the bank for its loads. */
  Share(Filling file, int index, Bank bank) {
    this.file = file;
    source = file.source();
    this.index = index;
    this.bank = bank;
    holdings = bank.holdings(List.of());
    unsaved.set(0, isLoaded() ? 0 : prints().rows());
    underOldKeys = !unsaved.isEmpty() && !keysAreOfAKnownLoad() && spool().wasBegunAt(bank);
  }

  Filling file() {
    return file;
  }

  Source source() {
    return source;
  }

  int index() {
    return index;
  }

  String name() {
    return file.bankNames().get(index);
  }

  Bank bank() {
    return bank;
  }

  Holdings holdings() {
    return holdings;
  }

  List<Feed> feeds() {
    return Objects.requireNonNullElse(holdings.feeds(), List.of());
  }

  Spool spool() {
    return file.spool(index);
  }

  Prints prints() {
    return file.prints(index);
  }

  /** The rows that are to be sent, for all that is known so far. */
  BitSet unsaved() {
    return (BitSet) unsaved.clone();
  }

  int unsavedRows() {
    return unsaved.cardinality();
  }

  /** Leaves out rows, from one up to another, for the sake of the load at that position. */
  void leaveOut(int from, int to, long position) {
    unsaved.clear(from, to);
    reliesOn = reliesOn == 0 ? position : Math.min(reliesOn, position);
  }

  /** See {@link org.crosscut.ledger.Marks#reliesOn}. */
  long reliesOn() {
    return reliesOn;
  }

  /** Whether release 0.2 began to load these very batches, so that only its keys tell. */
  boolean isUnderOldKeys() {
    return underOldKeys;
  }

  /** Whether this job has been run to its end here. */
  boolean isLoaded() {
    return ownLoads()
        .anyMatch(load -> Note.leftOut(load) + Note.savedRows(load) == prints().rows());
  }

  /** The loads that this job has made here. */
  Stream<Load> ownLoads() {
    return holdings.loads().stream()
        .filter(load -> Note.of(load).filter(note -> note.source().isSameJob(source)).isPresent());
  }

  private boolean keysAreOfAKnownLoad() {
    return holdings.loads().stream()
        .anyMatch(load ->
            OldNote.of(load).filter(old -> old.spelling() == file.keysDigest()).isPresent()
                || Note.of(load)
                    .map(Note::source)
                    .filter(other ->
                        other.content() == source.content() && other.loadId() == source.loadId())
                    .filter(other -> !other.isSameJob(source))
                    .isPresent());
  }
}
