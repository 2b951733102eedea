package org.crosscut.hub.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.control.Witness;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest sealed watermark of each bank, at one of the hub's voters. They change every second
 * and any recent one will do, so they are not in the log: each voter copies the others' newer ones,
 * and keeps them in the file {@code watermarks}. A {@code hub.watermarks} call returns the same:
 *
 * <pre>
 * Book = Envelope("crosscut.watermarks", 1, (bank:varint serial:varint sealed:string)*)
 * </pre>
 *
 * <p>Under the hub's own number it has the cluster's currency, unsealed.
 */
final class MarkBook implements Witness.Book {
  private static final Logger LOG = LoggerFactory.getLogger(MarkBook.class);
  private static final String FORMAT = "crosscut.watermarks";
  private static final String METHOD = "hub.watermarks";
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  /** Its serial is one more than that of the mark that it replaced. */
  private record Kept(long serial, String sealed) {}

  private final Path file;
  private final Map<Integer, Kept> marks = new TreeMap<>();
  private byte[] saved;
  private boolean failing;

  MarkBook(Path file) {
    this.file = file;
    try {
      merge(Envelope.read(file, FORMAT, 1, Files.readAllBytes(file)));
    } catch (NoSuchFileException _) {
      // A new disk.
    } catch (IOException | FormatException e) {
      LOG.warn("going on without {}: {}", file, e.getMessage());
    }
    saved = encode();
  }

  /**
   * Shares the book with the other voters, and saves it, until the node closes.
   *
   * @param isAdmitted whether the log has shown that this folder is no other site's
   */
  void start(Node node, BooleanSupplier isAdmitted) {
    node.rpc().handle(METHOD, (_, _) -> offer(isAdmitted.getAsBoolean()));
    node.repeat(
        "watermarks-copy",
        PAUSE,
        () -> {
          if (isAdmitted.getAsBoolean()) copyFromOthers(node);
        });
    node.repeat("watermarks-save", PAUSE, this::save);
  }

  @Override
  public synchronized void keep(int bank, String sealed) {
    marks.merge(bank, new Kept(1, sealed), (old, _) -> new Kept(old.serial + 1, sealed));
  }

  @Override
  public synchronized String kept(int bank) {
    return marks.getOrDefault(bank, new Kept(0, "")).sealed;
  }

  /** What the other voters get. */
  byte[] offer(boolean isAdmitted) {
    return isAdmitted ? encode() : Envelope.seal(FORMAT, 1, new byte[0]);
  }

  synchronized byte[] encode() {
    ByteWriter out = new ByteWriter();
    marks.forEach(
        (bank, kept) -> out.writeVarInt(bank).writeVarLong(kept.serial).writeString(kept.sealed));
    return Envelope.seal(FORMAT, 1, out.toArray());
  }

  void merge(byte[] book) {
    merge(Envelope.read(FORMAT, 1, book));
  }

  private synchronized void merge(ByteReader in) {
    while (in.remaining() > 0) {
      marks.merge(
          in.readVarInt(),
          new Kept(in.readVarLong(), in.readString()),
          (own, other) -> other.serial > own.serial ? other : own);
    }
  }

  /** A bad disk is reported by the log's watch, so this says so only once. */
  void save() {
    byte[] book = encode();
    try {
      if (!Arrays.equals(book, saved)) {
        Disk.write(file, book);
        saved = book;
      }
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("cannot save {}: {}", file, e.toString());
      }
      failing = true;
    }
  }

  private void copyFromOthers(Node node) {
    for (Member voter : node.config().voters()) {
      if (!voter.name().equals(node.config().name())) {
        var _ =
            node.rpc().call(voter.name(), METHOD, new byte[0], CALL_LIMIT).thenAccept(this::merge);
      }
    }
  }
}
