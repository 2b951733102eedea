package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.input.Transfer;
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

  /** Counted from 1. */
  Rows rowsOf(int batch) {
    Place place = places.get(batch);
    return new Rows(place.firstRow, place.firstRow + place.rows - 1);
  }

  int bytesOf(int batch) {
    return places.get(batch).bytes;
  }

  /** Gives some rows, in order and with their numbers, which count from 0. */
  void forEach(BitSet rows, List<String> banks, ObjIntConsumer<Transfer> sink) {
    for (int batch = 0; batch < places.size(); batch++) {
      int row = rows.nextSetBit((int) rowsOf(batch).first() - 1);
      if (row >= 0 && row < rowsOf(batch).last()) {
        for (CsvRecord record : records(batch, rows::get)) {
          List<String> fields = record.getFields();
          int payer = banks.indexOf(fields.get(0));
          int payee = banks.indexOf(fields.get(2));
          sink.accept(new Transfer(payer, fields.get(1), payee, fields.get(3), fields.get(4)), row);
          row = rows.nextSetBit(row + 1);
        }
      }
    }
  }

  /** One row, for a message. */
  String show(int row) {
    int batch = (int) places.stream().filter(place -> place.firstRow <= row + 1).count() - 1;
    return String.join(",", records(batch, each -> each == row).getFirst().getFields());
  }

  private List<CsvRecord> records(int batch, IntPredicate wanted) {
    try (var reader =
        CsvReader.builder().ofCsvRecord(new String(batch(batch).select(wanted), UTF_8))) {
      return reader.stream().skip(1).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the bank has a batch under one of the keys that release 0.2 first sent at once. */
  boolean wasBegunAt(Bank bank) {
    return hasAny(bank, firstKeys(Sender.BATCHES_IN_FLIGHT));
  }

  static boolean hasAny(Bank bank, List<String> keys) {
    List<String> found = bank.holdings(keys).oldKeys();
    return found != null && !found.isEmpty();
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
