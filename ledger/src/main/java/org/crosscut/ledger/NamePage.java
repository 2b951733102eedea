package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.PageImage;

/**
 * The accounts with {@link #ACCOUNTS} consecutive dictionary ids, or the last of them, at a worker.
 * A voter sends the page as it lies in its memory, and so does nothing for each account.
 *
 * <pre>
 * Page = Envelope("crosscut.names", 1, cells:longs stems:bytes (place:varint name:bytes)*)
 * </pre>
 *
 * <p>The last are the accounts that go by other {@link Spellings} than are stored.
 */
public final class NamePage {
  public static final int ACCOUNTS = PageImage.RECORDS;

  private static final String FORMAT = "crosscut.names";

  /** Hears of an account. The bytes are only lent. */
  public interface Visitor {
    void visit(int place, int bank, byte[] name, int from, int to);
  }

  private final PageImage image;
  private final Int2ObjectMap<byte[]> respelled = new Int2ObjectOpenHashMap<>();

  /** Reads what {@link Snapshot#namePage} gave. */
  public NamePage(byte[] bytes) {
    ByteReader in = Envelope.read(FORMAT, 1, bytes);
    image = new PageImage(in.readLongs(), in.readBytes());
    while (in.remaining() > 0) {
      respelled.put(in.readVarInt(), in.readBytes());
    }
  }

  static byte[] encode(Spellings spellings, int page, int accounts) {
    PageImage image = spellings.stored().image(page, accounts);
    ByteWriter rest = new ByteWriter().writeBytes(image.stems());
    int first = page * ACCOUNTS;
    spellings.forEachAlias(
        first,
        first + image.cells().length,
        (name, id) -> rest.writeVarInt(id - first).writeBytes(name));
    byte[] cells = Packed.of(image.cells());
    return Envelope.seal(
        FORMAT, 1, new ByteWriter().writeVarInt(cells.length).toArray(), cells, rest.toArray());
  }

  /** The pages of a dictionary of this size. */
  public static int count(int accounts) {
    return Math.ceilDiv(accounts, ACCOUNTS);
  }

  /** A name is the account's id at its bank, in UTF-8, and so the same at every bank. */
  public void forEach(Visitor visitor) {
    image.forEach((place, record, from, to) -> {
      byte[] alias = respelled.isEmpty() ? null : respelled.get(place);
      if (alias == null) {
        visitor.visit(place, record[from], record, from + 1, to);
      } else {
        visitor.visit(place, record[from], alias, 0, alias.length);
      }
    });
  }
}
