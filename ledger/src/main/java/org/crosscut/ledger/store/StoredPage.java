package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Where another process on this machine finds a {@link PageImage}. The file never changes, but may
 * be deleted at any time.
 *
 * <pre>
 * StoredPage = file:string records:varint holes:bytes
 * </pre>
 */
public record StoredPage(Path file, int records, BitSet holes) {
  public byte[] encode() {
    return new ByteWriter()
        .writeString(file.toAbsolutePath().toString())
        .writeVarInt(records)
        .writeBytes(holes.toByteArray())
        .toArray();
  }

  public static StoredPage read(ByteReader in) {
    return new StoredPage(
        Path.of(in.readString()), in.readVarInt(), BitSet.valueOf(in.readBytes()));
  }

  public PageImage image() throws IOException {
    return PageFile.read(file).without(records, holes);
  }
}
