package org.crosscut.bank.round;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Aside;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.Courier;

/**
 * The shelf of seats in different processes, which is the site's leader. A value travels in pieces.
 *
 * <pre>
 * topic      length:varint              in elements
 * topic#N    elements as in memory       a megabyte of them
 * </pre>
 */
public record PostedShelf(Courier courier) implements Shelf {
  private static final int PIECE_BYTES = 1 << 20;

  @Override
  public void put(String topic, byte[] values) {
    put(topic, values.length, MemorySegment.ofArray(values));
  }

  @Override
  public void put(String topic, int[] values) {
    put(topic, values.length, MemorySegment.ofArray(values));
  }

  @Override
  public void put(String topic, long[] values) {
    put(topic, values.length, MemorySegment.ofArray(values));
  }

  @Override
  public byte[] bytes(String topic) {
    return get(topic, byte[]::new, MemorySegment::ofArray);
  }

  @Override
  public int[] ints(String topic) {
    return get(topic, int[]::new, MemorySegment::ofArray);
  }

  @Override
  public long[] longs(String topic) {
    return get(topic, long[]::new, MemorySegment::ofArray);
  }

  private void put(String topic, int length, MemorySegment values) {
    courier.send(Courier.HOME, topic, new ByteWriter().writeVarInt(length).toArray());
    for (int piece : pieces(values)) {
      courier.send(Courier.HOME, topic + "#" + piece, slice(values, piece).toArray(JAVA_BYTE));
    }
  }

  private <T> T get(String topic, IntFunction<T> make, Function<T, MemorySegment> view) {
    T array = make.apply(new ByteReader(courier.receive(Courier.HOME, topic)).readVarInt());
    MemorySegment values = view.apply(array);
    List<Aside<Boolean>> lanes = new ArrayList<>();
    try {
      for (List<Integer> lane : Courier.inLanes(pieces(values))) {
        lanes.add(new Aside<>("shelf", () -> fill(topic, lane, values)));
      }
      lanes.forEach(Aside::await);
    } finally {
      lanes.forEach(Aside::close);
    }
    return array;
  }

  private boolean fill(String topic, List<Integer> pieces, MemorySegment values) {
    for (int piece : pieces) {
      byte[] body = courier.receive(Courier.HOME, topic + "#" + piece);
      MemorySegment into = slice(values, piece);
      if (body.length != into.byteSize()) {
        throw new IllegalStateException(topic + " is read as another type than it was put");
      }
      into.copyFrom(MemorySegment.ofArray(body));
    }
    return true;
  }

  private static List<Integer> pieces(MemorySegment values) {
    return IntStream.range(0, (int) Math.ceilDiv(values.byteSize(), PIECE_BYTES)).boxed().toList();
  }

  private static MemorySegment slice(MemorySegment values, int piece) {
    long from = (long) piece * PIECE_BYTES;
    return values.asSlice(from, Math.min(PIECE_BYTES, values.byteSize() - from));
  }
}
