package org.crosscut.client.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.client.Tasks;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Load.Rows;
import org.crosscut.ledger.LoadsChanged;
import org.crosscut.ledger.Marks;
import org.crosscut.ledger.marks.ReferenceKey;

/**
 * Sends one bank the rows that it lacks, as one new load, several batches at a time. A load with no
 * rows is sent too, so that the bank goes on knowing those that the file still lists.
 */
final class Sender {
  /** Enough for one batch each to be crossing, parsed, replicated and applied, and some spare. */
  static final int BATCHES_IN_FLIGHT = 12;

  private static final int MARKS_HEADER_BYTES = 256;

  /** The unsaved rows of one batch of the spool, from one up to another. */
  private record Piece(int batch, int from, int to, Rows place) {}

  private final Share share;
  private final String currency;
  private final BitSet unsaved;
  private final String id = UUID.randomUUID().toString().replace("-", "");
  private final String note;
  private final AtomicLong added = new AtomicLong();
  private volatile boolean overtaken;

  Sender(Share share, String currency) {
    this.share = share;
    this.currency = currency;
    unsaved = share.unsaved();
    IntStream dates =
        unsaved.stream()
            .filter(_ -> share.source().dated())
            .map(row -> share.prints().marks(row)[0]);
    note = Note.of(share.source(), share.prints().rows() - unsaved.cardinality(), dates).encode();
  }

  Bank bank() {
    return share.bank();
  }

  boolean isOvertaken() {
    return overtaken;
  }

  /** The rows that were new to the bank. */
  long added() {
    return added.get();
  }

  /**
   * Returns true once every batch is acknowledged, and false if another load came between.
   *
   * @param onSaved told the rows of each batch that is acknowledged, from any thread
   */
  boolean sendAll(IntConsumer onSaved) {
    Queue<Piece> pieces = new ConcurrentLinkedQueue<>(pieces());
    // Old keys name whole batches. Sent in order, those that a killed run leaves are whole too.
    int atOnce = share.isUnderOldKeys() ? 1 : Math.min(BATCHES_IN_FLIGHT, pieces.size());
    Tasks.map(Collections.nCopies(atOnce, pieces), queue -> sendInTurn(queue, onSaved));
    return !overtaken;
  }

  private List<Piece> pieces() {
    List<Piece> pieces = new ArrayList<>();
    long next = Note.FIRST_ROW;
    for (int batch = 0; batch < share.spool().batches(); batch++) {
      Rows rows = share.spool().rowsOf(batch);
      int room = Intake.MAX_BATCH_BYTES - MARKS_HEADER_BYTES - share.spool().bytesOf(batch);
      int most = room / share.prints().bytesARow();
      for (int from = (int) rows.first() - 1; from < rows.last(); from += most) {
        int to = (int) Math.min(rows.last(), (long) from + most);
        int count = unsaved.get(from, to).cardinality();
        if (count > 0) {
          pieces.add(new Piece(batch, from, to, new Rows(next, next + count - 1)));
          next += count;
        }
      }
    }
    return pieces.isEmpty() ? List.of(new Piece(0, 0, 0, new Rows(next, next - 1))) : pieces;
  }

  private boolean sendInTurn(Queue<Piece> pieces, IntConsumer onSaved) throws IOException {
    try {
      for (Piece piece = pieces.poll(); piece != null && !overtaken; piece = pieces.poll()) {
        added.addAndGet(send(piece) ? piece.place.count() : 0);
        onSaved.accept((int) piece.place.count());
      }
    } catch (LoadsChanged _) {
      overtaken = true;
    }
    return overtaken;
  }

  private boolean send(Piece piece) throws IOException {
    Batch batch = share.spool().batch(piece.batch);
    boolean whole = piece.place.count() == batch.rows();
    ByteWriter rows = new ByteWriter();
    for (int row = piece.from; row < piece.to; row++) {
      if (unsaved.get(row)) {
        share.prints().write(row, rows);
      }
    }
    for (int row = piece.from; row < piece.to && share.prints().hasKeys(); row++) {
      if (unsaved.get(row)) {
        ReferenceKey.write(share.prints().keys(row), rows);
      }
    }
    return share
        .bank()
        .save(
            whole && share.isUnderOldKeys()
                ? share.spool().key(batch)
                : id + "-" + piece.place.first(),
            whole
                ? batch.csv()
                : batch.select(row -> row >= piece.from && row < piece.to && unsaved.get(row)),
            currency,
            new Load.Part(id, piece.place, note),
            new Marks(
                share.holdings().basis(),
                share.reliesOn(),
                share.prints().width(),
                rows.toArray()));
  }
}
