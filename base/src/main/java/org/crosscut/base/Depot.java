package org.crosscut.base;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.base.codec.Packed;

/**
 * Keeps what a computation will not need for a while. A small computation's depot is the {@link
 * #HEAP}. A large one's is a disk, and then only what it is working on takes memory.
 *
 * <p>Any thread may put and get. A value must not be changed, before or after it is got back.
 */
public interface Depot {
  Depot HEAP =
      new Depot() {
        @Override
        public <T> Supplier<T> put(T value, Function<T, byte[]> pack, Function<byte[], T> unpack) {
          return () -> value;
        }
      };

  /** Returns what gives the value back, any number of times. */
  <T> Supplier<T> put(T value, Function<T, byte[]> pack, Function<byte[], T> unpack);

  default Supplier<byte[]> put(byte[] values) {
    return put(values, Function.identity(), Function.identity());
  }

  default Supplier<int[]> put(int[] values) {
    return put(values, Packed::of, Packed::ints);
  }

  default Supplier<long[]> put(long[] values) {
    return put(values, Packed::of, Packed::longs);
  }

  /** How many numbers to put and get at a time. */
  default int sliceLength() {
    return 1 << 19;
  }

  /** A list that gets an element whenever it is asked for it. */
  static <T> List<T> view(List<Supplier<T>> elements) {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return elements.get(index).get();
      }

      @Override
      public int size() {
        return elements.size();
      }
    };
  }
}
