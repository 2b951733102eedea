package org.crosscut.ledger;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.PageImage;
import org.crosscut.ledger.store.StoredPage;

/**
 * The accounts with {@link #ACCOUNTS} consecutive dictionary ids, or the last of them, at a worker.
 * A voter sends the page as it is stored, and so does nothing for each account.
 *
 * <pre>
 * Page = Envelope("crosscut.names", 2, cells:longs stems)
 * Place = Envelope("crosscut.names-place", 1, {@link StoredPage})
 * </pre>
 */
public final class NamePage {
  public static final int ACCOUNTS = PageImage.RECORDS;

  private static final String FORMAT = "crosscut.names";
  private static final int VERSION = 2;
  private static final String PLACE_FORMAT = "crosscut.names-place";

  /** Hears of an account. The bytes are only lent. */
  public interface Visitor {
    void visit(int place, int bank, byte[] name, int from, int to);
  }

  /** Where the name begins in {@link #bytes}. */
  public static final int NAME_FROM = 1;

  /** The room for an account, which lets a whole word be read from any of its bytes. */
  public static final int MOST_BYTES = PageImage.BUFFER_BYTES;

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

  static byte[] encode(StoredPage place) {
    return Envelope.seal(PLACE_FORMAT, 1, place.encode());
  }

  /**
   * The page, from what {@link Accounts#pageOrPlace} gave. It is empty after any trouble with the
   * file. The voter must then be asked for the page itself, and so meets any damage too.
   */
  public static Optional<byte[]> fetch(byte[] pageOrPlace) {
    if (!new ByteReader(pageOrPlace).readString().equals(PLACE_FORMAT))
      return Optional.of(pageOrPlace);
    try {
      return Optional.of(
          encode(StoredPage.read(Envelope.read(PLACE_FORMAT, 1, pageOrPlace)).image()));
    } catch (IOException | UncheckedIOException | FormatException _) {
      return Optional.empty();
    }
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

  /**
   * Reads so many accounts from a place on, end to end. Each is its bank's number and then its
   * name, or nothing if it has left. A loop that then hashes them waits for no fresh write.
   *
   * @param into has {@link #MOST_BYTES} for each
   * @param starts gets where each begins, and where the last ends
   */
  public void read(int place, int count, byte[] into, int[] starts) {
    PageImage from = image;
    Hoist.arrays(from, into, starts);
    starts[0] = 0;
    for (int i = 0, at = 0; i < count; i++) {
      at = from.read(place + i, into, at);
      starts[i + 1] = at;
    }
  }

  public int bank() {
    return Byte.toUnsignedInt(record[0]);
  }

  /** Only lent. */
  public byte[] bytes() {
    return record;
  }
}
