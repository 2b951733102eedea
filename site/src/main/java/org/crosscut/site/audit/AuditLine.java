package org.crosscut.site.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.Json;

/**
 * One line of the audit log, version 1. It is a JSON object, so that any log shipper can read it.
 *
 * <pre>
 * Line = '{"crc32c":"' hex{8} '",' Rest LF                   the checksum covers Rest
 * Rest = '"version":1,"number":' digits ',"entry":' {@link AuditEntry} '}'
 * </pre>
 *
 * <p>Release 0.5 cannot start on an action that it does not know. So while a site may still go back
 * to it, such a one is written as {@code newer_action}.
 *
 * @param number counts a trail's lines from its {@link AuditFloor}, so that a missing one shows
 */
public record AuditLine(int version, long number, AuditEntry entry) {
  static final String NEWER_ACTION = "newer_action";

  private static final int VERSION = 1;
  private static final int HEAD_CHARS = head("").length();

  /** No line is shorter. */
  static final int LEAST_CHARS = 64;

  static AuditLine of(long number, AuditEntry entry) {
    return new AuditLine(VERSION, number, entry);
  }

  /** The line without its end, for a site at that level. */
  String encode(int level) {
    AuditEntry readable = entry.readableAt(level);
    String rest =
        new String(Json.write(new AuditLine(version, number, readable)), UTF_8).substring(1);
    if (readable.action().level() > level) {
      rest = rest.replaceFirst("\"action\":", "\"" + NEWER_ACTION + "\":");
    }
    return head(rest) + rest;
  }

  /** Empty if the line is torn or damaged. */
  static Optional<AuditLine> decode(String line) {
    if (line.length() <= HEAD_CHARS || !line.startsWith(head(line.substring(HEAD_CHARS)))) {
      return Optional.empty();
    }
    AuditLine read = Json.read(line.getBytes(UTF_8), AuditLine.class);
    if (read.version != VERSION) {
      throw new FormatException(
          "expected audit lines of version " + VERSION + ", found " + read.version);
    }
    return Optional.of(read);
  }

  private static String head(String rest) {
    CRC32C checksum = new CRC32C();
    checksum.update(rest.getBytes(UTF_8));
    return "{\"crc32c\":\"" + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\",";
  }
}
