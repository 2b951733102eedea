package org.crosscut.base.codec;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.crosscut.base.Room;

/**
 * The wrapping of a stored or sent format.
 *
 * <pre>
 * Envelope = name:string version:varint payload crc32c:u32    the checksum covers all earlier bytes
 * </pre>
 */
public final class Envelope {
  private Envelope() {}

  /** The payload may come in parts, which saves joining them first. */
  public static byte[] seal(String name, int version, byte[]... payload) {
    byte[][] parts = new byte[payload.length + 2][];
    parts[0] = new ByteWriter().writeString(name).writeVarInt(version).toArray();
    System.arraycopy(payload, 0, parts, 1, payload.length);
    parts[parts.length - 1] = new byte[Integer.BYTES];
    long length = Arrays.stream(parts).mapToLong(part -> part.length).sum();
    byte[] sealed = Room.make(length, () -> Packed.join(parts));
    int end = sealed.length - Integer.BYTES;
    Packed.view(sealed).putInt(end, checksum(sealed, end));
    return sealed;
  }

  /**
   * A reader of the payload. The checksum comes first, so damage never passes for another version.
   *
   * @throws FormatException if it is damaged, or has another name
   * @throws UnsupportedFormat if it is sound, and older or newer
   */
  public static ByteReader read(String name, int version, byte[] sealed) {
    check(name, sealed);
    ByteReader reader = new ByteReader(sealed, 0, sealed.length - Integer.BYTES);
    String foundName = reader.readString();
    int foundVersion = reader.readVarInt();
    if (!foundName.equals(name)) {
      throw new FormatException(
          "expected %s version %d, found %s version %d"
              .formatted(name, version, foundName, foundVersion));
    }
    UnsupportedFormat.checkVersion(name, foundVersion, version, version);
    return reader;
  }

  /** The same for the bytes of a stored file, which a refusal then names. */
  public static ByteReader read(Path file, String name, int version, byte[] sealed) {
    return UnsupportedFormat.at(file, () -> read(name, version, sealed));
  }

  /** The version of a sound envelope of that name, for a reader of several. */
  public static int version(String name, int oldest, int newest, byte[] sealed) {
    check(name, sealed);
    int version = version(sealed);
    var _ = read(name, version, sealed);
    UnsupportedFormat.checkVersion(name, version, oldest, newest);
    return version;
  }

  /** Checks the checksum alone, of an envelope of any format. {@code what} is for the message. */
  public static void check(String what, byte[] sealed) {
    int end = sealed.length - Integer.BYTES;
    if (end < 0 || Packed.view(sealed).getInt(end) != checksum(sealed, end)) {
      throw damaged(what);
    }
  }

  static FormatException damaged(String what) {
    return new FormatException(what + " is damaged or cut short: its checksum does not match");
  }

  /** The version that it claims, for a reader of several. {@link #read} checks the claim. */
  public static int version(byte[] sealed) {
    ByteReader reader = new ByteReader(sealed);
    reader.readString();
    return reader.readVarInt();
  }

  /** A copy of the payload, checked as by {@link #read}. */
  public static byte[] open(String name, int version, byte[] sealed) {
    int from = read(name, version, sealed).position();
    return Arrays.copyOfRange(sealed, from, sealed.length - Integer.BYTES);
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
