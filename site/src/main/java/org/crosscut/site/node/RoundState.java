package org.crosscut.site.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.base.codec.Envelope;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.SiteState;
import org.jspecify.annotations.Nullable;

/**
 * A site's replicated state for rounds, and its two stored formats, both version 1: an event in the
 * log and the file {@code rounds} in a checkpoint are each an {@link Envelope} of their JSON.
 */
public final class RoundState<S extends SiteState> {
  private static final int VERSION = 1;
  private static final String FILE = "rounds";
  private static final String EVENT = "round event";

  private final Class<S> type;
  private final S empty;

  private volatile S state;
  private volatile Runnable listener = () -> {};

  public RoundState(Class<S> type, S empty) {
    this.type = type;
    this.empty = empty;
    this.state = empty;
  }

  public static byte[] encode(Object event) {
    return Envelope.seal(EVENT, VERSION, Json.write(event));
  }

  public static <E> E decode(byte[] bytes, Class<E> type) {
    return Json.readStored(Envelope.open(EVENT, VERSION, bytes), type);
  }

  Class<S> type() {
    return type;
  }

  public S get() {
    return state;
  }

  public void set(S next) {
    state = next;
    listener.run();
  }

  /** The listener must not block. */
  public void onChange(Runnable newListener) {
    listener = newListener;
  }

  public void checkpoint(Path folder) throws IOException {
    Files.write(folder.resolve(FILE), Envelope.seal(FILE, VERSION, Json.write(state)));
  }

  public void restore(@Nullable Path folder) throws IOException {
    set(folder == null ? empty : Json.readStored(folder.resolve(FILE), FILE, VERSION, type));
  }
}
