package org.crosscut.client.ingest;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.crosscut.client.ingest.Batcher.Batch;

/**
 * The identity of all that one load sends to one bank, from which its batches' keys come.
 *
 * <pre>
 * Key  = hex(first 16 bytes of Load) "-" firstRow "-" lastRow
 * Load = SHA-256(SHA-256(load id) SHA-256(batch)*)
 * </pre>
 *
 * <p>It covers the transfers and not the file's bytes, so the same file saved another way, or
 * compressed, is still the same load.
 */
final class Fingerprint {
  private static final int KEY_BYTES = 16;

  private final MessageDigest load = sha256();
  private final Map<Long, byte[]> batchDigests = new HashMap<>();
  private String prefix = "";
  private long rows;

  Fingerprint(String loadId) {
    load.update(sha256().digest(loadId.getBytes(StandardCharsets.UTF_8)));
  }

  void add(Batch batch) {
    byte[] digest = sha256().digest(batch.csv());
    batchDigests.put(batch.firstRow(), digest);
    load.update(digest);
    rows += batch.rows();
  }

  /** Ends the first reading. */
  void seal() {
    prefix = HexFormat.of().formatHex(load.digest(), 0, KEY_BYTES);
  }

  long rows() {
    return rows;
  }

  /** Whether the first reading saw exactly this batch. */
  boolean covers(Batch batch) {
    return Arrays.equals(batchDigests.get(batch.firstRow()), sha256().digest(batch.csv()));
  }

  String key(Batch batch) {
    return prefix + "-" + batch.firstRow() + "-" + (batch.firstRow() + batch.rows() - 1);
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
