package org.crosscut.ledger;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.RowTable;

/**
 * One page of the saved rows that have certain digests, each as often as it was saved with {@link
 * Marks}: the reply to {@code POST /v1/loads/twins}.
 *
 * <pre>
 * rows = (digest:u64 load:varint mark:bytes)*   load is an index into loads
 * </pre>
 *
 * <p>The pages of posted rows come last. The mark of each ends with its position:u64 in the log.
 *
 * @param loads ids, of loads or of {@link Feed}s
 * @param next 0 if this is the last page
 */
public record Twins(List<String> loads, byte[] rows, long next) {
  /** So many digests fit one question. */
  public static final int MOST_DIGESTS = 300_000;

  /** Hears of a saved row. */
  public interface Visitor {
    void visit(long digest, String load, byte[] mark);
  }

  /**
   * The body of the call.
   *
   * @param after 0, or the last page's {@code next}
   * @param digests as {@link Packed} longs
   */
  public record Question(long after, byte[] digests) {
    public static Question of(long after, long... digests) {
      return new Question(after, Packed.of(digests));
    }

    LongSet sought() {
      if (digests.length % Long.BYTES != 0) {
        throw new BadBatch("each digest has eight bytes");
      }
      return new LongOpenHashSet(Packed.longs(digests));
    }
  }

  /** Collects one. */
  static final class Page {
    private final List<String> ids = new ArrayList<>();
    private final Map<String, Integer> places = new HashMap<>();
    private final ByteWriter rows = new ByteWriter();

    void add(long digest, String id, byte[] mark) {
      if (places.putIfAbsent(id, ids.size()) == null) {
        ids.add(id);
      }
      rows.writeLong(digest).writeVarInt(places.getOrDefault(id, 0)).writeBytes(mark);
    }

    Twins finish(long next) {
      return new Twins(ids, rows.toArray(), next);
    }
  }

  /** {@code loads} are the ids of those with marks, by the position of their last batch. */
  static Twins find(RowTable.Reading table, NavigableMap<Long, String> loads) {
    Page page = new Page();
    return page.finish(
        table.read((digest, position, mark) ->
            page.add(digest, loads.ceilingEntry(position).getValue(), mark)));
  }

  Twins withNext(long other) {
    return new Twins(loads, rows, other);
  }

  public void forEach(Visitor visitor) {
    for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
      visitor.visit(in.readLong(), loads.get(in.readVarInt()), in.readBytes());
    }
  }
}
