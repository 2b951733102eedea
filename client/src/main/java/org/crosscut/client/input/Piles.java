package org.crosscut.client.input;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Scratch;
import org.crosscut.client.Tasks;

/**
 * Brings together the records that have one digest, with all but a 256th of them on disk. A record
 * is a few longs, of which the first is a digest. Records keep their order within a pile.
 */
final class Piles implements AutoCloseable {
  private static final int PILES = 256;
  private static final int RECORDS_A_CHUNK = 1024;

  /** Each holds one pile's distinct digests: about 150 MB for 500 million rows with ids. */
  private static final int THREADS = 4;

  private final Scratch scratch = new Scratch();
  private final int width;
  private final Pile[] piles = Stream.generate(Pile::new).limit(PILES).toArray(Pile[]::new);
  private final ByteBuffer spilled;

  /** Is shown a record as the longs of an array from {@code at} on. */
  interface Visitor {
    void visit(long[] longs, int at);
  }

  /** The records whose digests begin with one byte. */
  final class Pile {
    private final LongArrayList newest = new LongArrayList();
    private final LongArrayList chunks = new LongArrayList();

    /** May be called again. */
    void forEach(Visitor visitor) {
      if (!chunks.isEmpty()) {
        ByteBuffer bytes = chunk();
        long[] longs = new long[width * RECORDS_A_CHUNK];
        for (int chunk = 0; chunk < chunks.size(); chunk++) {
          scratch.read(chunks.getLong(chunk), bytes.clear()).asLongBuffer().get(longs);
          show(longs, longs.length, visitor);
        }
      }
      show(newest.elements(), newest.size(), visitor);
    }

    private void show(long[] longs, int length, Visitor visitor) {
      for (int at = 0; at < length; at += width) {
        visitor.visit(longs, at);
      }
    }
  }

  /** Numbers the distinct digests of 128 bits in one pile, from 0. */
  static final class Numbers {
    private final Long2IntOpenHashMap byFirstHalf = new Long2IntOpenHashMap();
    private final LongArrayList secondHalves = new LongArrayList();

    Numbers() {
      byFirstHalf.defaultReturnValue(-1);
    }

    int of(long first, long second) {
      for (long key = first; ; key++) {
        int number = byFirstHalf.putIfAbsent(key, secondHalves.size());
        if (number < 0) {
          secondHalves.add(second);
          return secondHalves.size() - 1;
        }
        if (secondHalves.getLong(number) == second) {
          return number;
        }
      }
    }
  }

  Piles(int width) {
    this.width = width;
    spilled = chunk();
  }

  private ByteBuffer chunk() {
    return ByteBuffer.allocate(Long.BYTES * width * RECORDS_A_CHUNK).order(ByteOrder.nativeOrder());
  }

  /** Begins a record, whose other longs the caller adds to the list. */
  LongArrayList add(long digest) {
    Pile pile = piles[(int) (digest >>> 56)];
    if (pile.newest.size() == width * RECORDS_A_CHUNK) {
      spilled.clear().asLongBuffer().put(pile.newest.elements(), 0, pile.newest.size());
      pile.chunks.add(scratch.append(spilled));
      pile.newest.clear();
    }
    pile.newest.add(digest);
    return pile.newest;
  }

  /** Works on a few piles at once. */
  void forEach(Consumer<Pile> work) {
    Tasks.map(
        IntStream.range(0, THREADS).boxed().toList(),
        first -> {
          for (int pile = first; pile < PILES; pile += THREADS) {
            work.accept(piles[pile]);
          }
          return first;
        });
  }

  @Override
  public void close() {
    scratch.close();
  }
}
