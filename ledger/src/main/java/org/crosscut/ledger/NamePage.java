package org.crosscut.ledger;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.PageImage;

/**
 * The accounts with {@link #ACCOUNTS} consecutive dictionary ids, or the last of them, at a worker.
 * A voter sends the page as it is stored, and so does nothing for each account.
 *
 * <pre>
 * Page = Envelope("crosscut.names", 2, cells:longs stems)
 * </pre>
 */
public final class NamePage {
  public static final int ACCOUNTS = PageImage.RECORDS;

  private static final String FORMAT = "crosscut.names";
  private static final int VERSION = 2;

  /** Hears of an account. The bytes are only lent. */
  public interface Visitor {
    void visit(int place, int bank, byte[] name, int from, int to);
  }

  /** Where the name begins in {@link #bytes}. */
  public static final int NAME_FROM = 1;

  private final PageImage image;
  private final byte[] record = new byte[PageImage.BUFFER_BYTES];

  /** Reads what {@link Snapshot#namePage} gave. */
  public NamePage(byte[] bytes) {
    ByteReader in = Envelope.read(FORMAT, VERSION, bytes);
    int length = in.readVarInt();
    in.skip(length);
    long[] cells = new long[length / Long.BYTES];
    ByteBuffer.wrap(bytes, in.position() - length, length)
        .order(LITTLE_ENDIAN)
        .asLongBuffer()
        .get(cells);
    image = new PageImage(cells, in.readRaw(in.remaining()));
  }

  static byte[] encode(PageImage image) {
    byte[] cells = Packed.of(image.cells());
    return Envelope.seal(
        FORMAT,
        VERSION,
        new ByteWriter().writeVarInt(cells.length).toArray(),
        cells,
        image.stems());
  }

  /** The pages of a dictionary of this size. */
  public static int count(int accounts) {
    return Math.ceilDiv(accounts, ACCOUNTS);
  }

  /**
   * A name is the account's id at its bank, in UTF-8, and so the same at every bank. Places whose
   * accounts have left are passed over.
   */
  public void forEach(Visitor visitor) {
    for (int place = 0; place < size(); place++) {
      int end = read(place);
      if (end > 0) visitor.visit(place, bank(), record, NAME_FROM, end);
    }
  }

  public int size() {
    return image.cells().length;
  }

  /** Moves to an account. Returns where its name ends in {@link #bytes}, or 0 if it has left. */
  public int read(int place) {
    return image.read(place, record);
  }

  public int bank() {
    return Byte.toUnsignedInt(record[0]);
  }

  /** Only lent. */
  public byte[] bytes() {
    return record;
  }
}
