package org.crosscut.client.ingest;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.ledger.Load.Rows;

/**
 * The batches that one load sends to one bank. They wait in a temporary file that has no name, so
 * nobody else can open it and no crash leaves it behind. One thread fills a spool; once it is
 * sealed, any may read it.
 */
final class Spool implements AutoCloseable {
  private final List<Place> places = new ArrayList<>();
  private final FileChannel file = namelessFile();
  private String prefix = "";

  private record Place(long firstRow, int rows, long offset, int bytes) {}

  /** Some or all of the rows of one batch. */
  record Piece(int batch, Rows rows) {}

  static FileChannel namelessFile() {
    try {
      return FileChannel.open(
          Files.createTempFile("crosscut-", ".spool"),
          StandardOpenOption.READ,
          StandardOpenOption.WRITE,
          StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  /** Returns the offset at which the bytes begin. */
  static long append(FileChannel file, ByteBuffer bytes) {
    try {
      long offset = file.position();
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
      return offset;
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  void add(Batch batch) {
    long offset = append(file, ByteBuffer.wrap(batch.csv()));
    places.add(new Place(batch.firstRow(), batch.rows(), offset, batch.csv().length));
  }

  /** Empties the spool, and tells {@code onDiscarded} how many rows it had. */
  void clear(LongConsumer onDiscarded) {
    onDiscarded.accept(rows());
    try {
      places.clear();
      file.truncate(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void seal(String keyPrefix) {
    prefix = keyPrefix;
  }

  int batches() {
    return places.size();
  }

  long rows() {
    return places.isEmpty() ? 0 : places.getLast().firstRow + places.getLast().rows - 1;
  }

  /** A range of rows, divided where batches end. An empty one at the end is one empty piece. */
  List<Piece> pieces(Rows wanted) {
    if (wanted.count() == 0) {
      return List.of(new Piece(places.size() - 1, wanted));
    }
    List<Piece> pieces = new ArrayList<>();
    for (int batch = 0; batch < places.size(); batch++) {
      Place place = places.get(batch);
      long first = Math.max(wanted.first(), place.firstRow);
      long last = Math.min(wanted.last(), place.firstRow + place.rows - 1);
      if (first <= last) {
        pieces.add(new Piece(batch, new Rows(first, last)));
      }
    }
    return pieces;
  }

  Batch batch(int index) throws IOException {
    Place place = places.get(index);
    ByteBuffer bytes = ByteBuffer.allocate(place.bytes);
    while (bytes.hasRemaining()) {
      if (file.read(bytes, place.offset + bytes.position()) < 0) {
        throw new EOFException("the temporary copy of the input ends too early");
      }
    }
    return new Batch(place.firstRow, place.rows, bytes.array());
  }

  String key(Batch batch) {
    return key(batch.firstRow(), batch.rows());
  }

  List<String> firstKeys(int count) {
    return places.stream().limit(count).map(place -> key(place.firstRow, place.rows)).toList();
  }

  private String key(long firstRow, int rows) {
    return prefix + "-" + firstRow + "-" + (firstRow + rows - 1);
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Failure noRoom(IOException cause) {
    return new Failure(
        "cannot keep a copy of the input in %s (%s). Nothing was sent. TMPDIR names another folder."
            .formatted(System.getProperty("java.io.tmpdir"), cause.getMessage()),
        cause);
  }
}
