package org.crosscut.bank.standing;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Tail;

/**
 * A voter's answers to a worker's {@link Copy}. An empty one says that it has no such thing.
 *
 * <pre>
 * Request = half:varint (LIST | PIECE name:string offset:varint | TAIL mark:bytes
 *                        | TAIL_FILE mark:bytes number:varint)
 * Offer   = head:bytes ageMillis:varint (name:string length:varint)*        the answer to LIST
 * </pre>
 */
public final class Offers {
  static final int LIST = 0;
  static final int PIECE = 1;
  static final int TAIL = 2;
  static final int TAIL_FILE = 3;

  static final int PIECE_BYTES = 1 << 20;

  /** None leads out of a half's folder. */
  static final Pattern NAME = Pattern.compile("(aside/)?\\w[\\w.-]*");

  private static final byte[] NONE = {};

  private Offers() {}

  /** {@code tailSince} is that of the round's cut, and is not asked between rounds. */
  public static byte[] answer(Path standing, byte[] request, UnaryOperator<byte[]> tailSince) {
    ByteReader in = new ByteReader(request);
    Path folder = Head.folderOf(standing, in.readVarInt());
    try {
      return switch (in.readByte()) {
        case LIST -> list(folder);
        case PIECE -> piece(folder, in.readString(), in.readVarLong());
        case TAIL -> tailSince.apply(in.readBytes());
        default -> {
          byte[] list = tailSince.apply(in.readBytes());
          yield list.length == 0 ? NONE : Tail.file(list, in.readVarInt());
        }
      };
    } catch (IOException | UncheckedIOException _) {
      // It has just been dropped, or replaced.
      return NONE;
    }
  }

  private static byte[] list(Path folder) throws IOException {
    Path head = folder.resolve(Head.FILE);
    ByteWriter out = new ByteWriter().writeBytes(Files.readAllBytes(head));
    out.writeVarLong(
        Math.max(0, System.currentTimeMillis() - Files.getLastModifiedTime(head).toMillis()));
    List<Path> files;
    try (Stream<Path> all = Files.walk(folder)) {
      files = all.filter(Files::isRegularFile).toList();
    }
    for (Path file : files) {
      out.writeString(folder.relativize(file).toString()).writeVarLong(Files.size(file));
    }
    return out.toArray();
  }

  private static byte[] piece(Path folder, String name, long offset) throws IOException {
    if (!NAME.matcher(name).matches()) return NONE;
    try (FileChannel file = FileChannel.open(folder.resolve(name), READ)) {
      ByteBuffer piece = ByteBuffer.allocate(Math.clamp(file.size() - offset, 0, PIECE_BYTES));
      int read = Math.max(0, file.read(piece, offset));
      return read == piece.capacity() ? piece.array() : Arrays.copyOf(piece.array(), read);
    }
  }
}
