package org.crosscut.lab.inprocess;

import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.base.Depot;

/** A depot that packs its values as a disk would, and gives even a small bank many slices. */
final class TinySlices implements Depot {
  @Override
  public <T> Supplier<T> put(T value, Function<T, byte[]> pack, Function<byte[], T> unpack) {
    byte[] packed = pack.apply(value).clone();
    return () -> unpack.apply(packed.clone());
  }

  @Override
  public int sliceLength() {
    return 61;
  }
}
