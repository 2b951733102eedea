package org.crosscut.base.codec;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sound bytes that another release wrote, in a format that this one does not read. This is no
 * {@link FormatException}, because what mends damage would destroy them.
 *
 * <p>Whoever decodes stored bytes does so inside {@link #at}. That names their place, and tells the
 * process's {@linkplain #onStored handler} before any caller can catch it.
 */
public final class UnsupportedFormat extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static volatile Consumer<UnsupportedFormat> handler = _ -> {};

  private final boolean newer;
  private final boolean placed;

  /** Decodes bytes, and may read them first. */
  @FunctionalInterface
  public interface Decoding<T extends @Nullable Object, E extends Exception> {
    T run() throws E;
  }

  private UnsupportedFormat(String message, boolean newer, boolean placed) {
    super(message);
    this.newer = newer;
    this.placed = placed;
  }

  /** Throws unless the version is from {@code oldest} to {@code newest}. */
  public static void checkVersion(String format, int version, int oldest, int newest) {
    if (version > newest) {
      throw newer(
          "\"%s\" has version %d, and this release reads up to version %d"
              .formatted(format, version, newest));
    }
    if (version < oldest) {
      throw new UnsupportedFormat(
          "an older format: \"%s\" has version %d, and this release reads from version %d on"
              .formatted(format, version, oldest),
          false,
          false);
    }
  }

  /** For a kind, tag or field that only a later release can have written. */
  public static UnsupportedFormat newer(String what) {
    return new UnsupportedFormat("a newer format: " + what, true, false);
  }

  /** Decodes what is stored at a place, such as a file. Of nested places the innermost is named. */
  public static <T extends @Nullable Object, E extends Exception> T at(
      Object place, Decoding<T, E> decoding) throws E {
    try {
      return decoding.run();
    } catch (UnsupportedFormat found) {
      if (found.placed) throw found;
      String advice = found.newer ? " Run the release that wrote it, or a later one." : "";
      UnsupportedFormat named =
          new UnsupportedFormat(
              "%s is in %s. It is not damaged, and was left as it is.%s"
                  .formatted(place, found.getMessage(), advice),
              found.newer,
              true);
      named.initCause(found);
      handler.accept(named);
      throw named;
    }
  }

  /** Sets what this process does on meeting such stored data. A node exits. */
  public static void onStored(Consumer<UnsupportedFormat> action) {
    handler = action;
  }

  /** False if the format is too old. */
  public boolean isNewer() {
    return newer;
  }
}
