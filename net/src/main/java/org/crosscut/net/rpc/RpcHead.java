package org.crosscut.net.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The head of a frame between two nodes of a site, version 1.
 *
 * <pre>
 * Head = kind:u8 name:utf8
 *
 * kind        name                  the frame's body
 * 0 CALL      method, space, tag?   the argument; one REPLY or FAILURE follows
 * 1 POST      method, space, tag    the argument; nothing follows
 * 2 REPLY     empty                 the result
 * 3 FAILURE   the class thrown      its message, in UTF-8
 * </pre>
 */
record RpcHead(Kind kind, String name) {
  static final String PROTOCOL = "crosscut-rpc/1";
  static final int MAX_BODY_BYTES = Integer.MAX_VALUE - 8;

  enum Kind {
    CALL,
    POST,
    REPLY,
    FAILURE
  }

  static RpcHead call(String method, String tag) {
    return new RpcHead(Kind.CALL, tag.isEmpty() ? method : method + ' ' + tag);
  }

  static RpcHead post(String method, String tag) {
    return new RpcHead(Kind.POST, method + ' ' + tag);
  }

  String method() {
    return name.split(" ", 2)[0];
  }

  String tag() {
    return name.substring(Math.min(name.length(), method().length() + 1));
  }

  byte[] encode() {
    byte[] text = name.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + text.length).put((byte) kind.ordinal()).put(text).array();
  }

  static RpcHead decode(byte[] head) throws ProtocolException {
    Kind[] kinds = Kind.values();
    if (head.length == 0 || Byte.toUnsignedInt(head[0]) >= kinds.length) {
      throw new ProtocolException("a frame of no known kind");
    }
    return new RpcHead(kinds[head[0]], new String(head, 1, head.length - 1, UTF_8));
  }
}
