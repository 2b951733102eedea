package org.crosscut.site.node;

import java.util.function.BooleanSupplier;
import org.crosscut.net.rpc.Rpc;

/**
 * A leader's end of one attempt's {@link TeamCalls}.
 *
 * @param name the leader's term and the attempt
 * @param closed whether the attempt has been called off here
 */
record TeamDesk(Rpc rpc, String name, BooleanSupplier closed) {
  /** Answers one method. It may block. */
  interface Service {
    byte[] answer(String arguments, byte[] body);
  }

  /** Tells a rank to wait for its orders, which end it or name another desk. */
  static final class Closed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** From now on this node serves the method at this desk, and at no other. */
  void serve(String method, Service service) {
    rpc.handleTagged(
        method,
        (_, tag, body) -> {
          if (!tag.startsWith(name + ' ')) throw new Closed();
          try {
            return service.answer(tag.substring(name.length() + 1), body);
          } catch (RuntimeException e) {
            throw closed.getAsBoolean() ? new Closed() : e;
          }
        });
  }
}
