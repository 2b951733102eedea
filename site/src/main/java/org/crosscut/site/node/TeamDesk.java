package org.crosscut.site.node;

import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.crosscut.base.NoRoom;
import org.crosscut.net.rpc.Rpc;

/**
 * A leader's end of one attempt's {@link TeamCalls}.
 *
 * @param name the leader's term and the attempt
 * @param closed whether the attempt has been called off here
 * @param onShortage ends the attempt if this node has no room for a call
 */
record TeamDesk(
    Rpc rpc, String name, BooleanSupplier closed, Function<NoRoom, RuntimeException> onShortage) {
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
    rpc.handleTagged(method, (_, tag, body) -> atDesk(tag, told -> service.answer(told, body)));
  }

  /**
   * The same for large bodies or replies. {@code replyBytes} goes by the arguments, and may block.
   */
  void serveBulk(String method, ToLongFunction<String> replyBytes, Service service) {
    rpc.handleBulk(
        method,
        (call, body) -> {
          call.awaitReply(atDesk(call.tag(), replyBytes::applyAsLong));
          return atDesk(call.tag(), told -> service.answer(told, body));
        },
        onShortage);
  }

  private <T> T atDesk(String tag, Function<String, T> ofArguments) {
    if (!tag.startsWith(name + ' ')) throw new Closed();
    try {
      return ofArguments.apply(tag.substring(name.length() + 1));
    } catch (RuntimeException e) {
      throw closed.getAsBoolean() ? new Closed() : e;
    }
  }
}
