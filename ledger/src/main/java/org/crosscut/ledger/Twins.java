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
 * @param loads ids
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

  /** {@code loads} are the ids of those with marks, by the position of their last batch. */
  static Twins find(RowTable.Reading table, NavigableMap<Long, String> loads) {
    List<String> ids = new ArrayList<>();
    Map<String, Integer> places = new HashMap<>();
    ByteWriter rows = new ByteWriter();
    long next =
        table.read((digest, position, mark) -> {
          String id = loads.ceilingEntry(position).getValue();
          if (places.putIfAbsent(id, ids.size()) == null) {
            ids.add(id);
          }
          rows.writeLong(digest).writeVarInt(places.getOrDefault(id, 0)).writeBytes(mark);
        });
    return new Twins(ids, rows.toArray(), next);
  }

  public void forEach(Visitor visitor) {
    for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
      visitor.visit(in.readLong(), loads.get(in.readVarInt()), in.readBytes());
    }
  }
}
