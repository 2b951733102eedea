package org.crosscut.net.raft;

import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.crosscut.base.codec.Sha256;

/**
 * Heads each of a {@link Transport}'s calls, so that only voters with the same log and the same
 * {@link Machine#premise} elect or follow each other.
 *
 * <pre>
 * Call = sha256(id of the log's last generation) sha256(premise) message
 * </pre>
 */
final class Stamp {
  private static final int HASH_BYTES = 32;
  private static final int BYTES = 2 * HASH_BYTES;

  private final byte[] bytes;

  Stamp(Lineage lineage, String premise) {
    bytes =
        HexFormat.of()
            .parseHex(new Sha256().add(lineage.lastId()).hex() + new Sha256().add(premise).hex());
  }

  /** A call with no message. */
  byte[] alone() {
    return bytes.clone();
  }

  byte[] on(MessageLite message) throws IOException {
    int size = message.getSerializedSize();
    byte[] call = Arrays.copyOf(bytes, BYTES + size);
    message.writeTo(CodedOutputStream.newInstance(call, BYTES, size));
    return call;
  }

  boolean sharesLogWith(byte[] call) {
    return Arrays.equals(bytes, 0, HASH_BYTES, call, 0, HASH_BYTES);
  }

  void check(byte[] call) throws IOException {
    if (!sharesLogWith(call)) throw new IOException("the caller holds another log");
    if (!Arrays.equals(bytes, 0, BYTES, call, 0, BYTES)) {
      throw new IOException("the caller is set up differently");
    }
  }

  /** Checks a call, and gives its message. */
  <T> T open(byte[] call, Parser<T> parser) throws IOException {
    check(call);
    return parser.parseFrom(call, BYTES, call.length - BYTES);
  }
}
