package org.crosscut.site.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.control.Witness;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest sealed watermark of each bank, at one voter of a hub or another bank. They change
 * every second and any recent one will do, so they are not in the log: each voter copies the
 * others' newer ones, and keeps them in the file {@code watermarks}. A {@code hub.watermarks} call
 * returns the same:
 *
 * <pre>
 * Book = Envelope("crosscut.watermarks", 2, currency:Kept (bank:varint Kept)*)
 * Kept = serial:varint text:string
 * </pre>
 *
 * <p>Version 1 had the currency among the marks, under the number of banks.
 */
public final class MarkBook implements Witness.Book {
  private static final Logger LOG = LoggerFactory.getLogger(MarkBook.class);
  private static final String FORMAT = "crosscut.watermarks";
  private static final int VERSION = 2;
  private static final String METHOD = "hub.watermarks";
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  /** Its serial is one more than that of the mark that it replaced. */
  private record Kept(long serial, String text) {
    static final Kept NONE = new Kept(0, "");

    static Kept read(ByteReader in) {
      return new Kept(in.readVarLong(), in.readString());
    }

    ByteWriter write(ByteWriter out) {
      return out.writeVarLong(serial).writeString(text);
    }

    Kept orNewer(Kept other) {
      return other.serial > serial ? other : this;
    }
  }

  private final Path file;
  private final Map<Integer, Kept> marks = new TreeMap<>();
  private Kept currency = Kept.NONE;
  private byte[] saved;
  private boolean failing;

  public MarkBook(Path file, int banks) {
    this.file = file;
    try {
      byte[] book = Files.readAllBytes(file);
      if (UnsupportedFormat.at(file, () -> Envelope.version(FORMAT, 1, VERSION, book)) == VERSION) {
        merge(book);
      } else {
        mergeMarks(Envelope.read(FORMAT, 1, book));
        currency = Objects.requireNonNullElse(marks.remove(banks), Kept.NONE);
      }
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
  public void start(Node node, BooleanSupplier isAdmitted) {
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
    return marks.getOrDefault(bank, Kept.NONE).text;
  }

  @Override
  public synchronized void keepCurrency(String code) {
    if (!code.equals(currency.text)) currency = new Kept(currency.serial + 1, code);
  }

  @Override
  public synchronized String currency() {
    return currency.text;
  }

  /** What the other voters get. */
  byte[] offer(boolean isAdmitted) {
    return isAdmitted
        ? encode()
        : Envelope.seal(FORMAT, VERSION, Kept.NONE.write(new ByteWriter()).toArray());
  }

  synchronized byte[] encode() {
    ByteWriter out = currency.write(new ByteWriter());
    marks.forEach((bank, kept) -> kept.write(out.writeVarInt(bank)));
    return Envelope.seal(FORMAT, VERSION, out.toArray());
  }

  synchronized void merge(byte[] book) {
    ByteReader in = Envelope.read(FORMAT, VERSION, book);
    currency = currency.orNewer(Kept.read(in));
    mergeMarks(in);
  }

  private synchronized void mergeMarks(ByteReader in) {
    while (in.remaining() > 0) {
      marks.merge(in.readVarInt(), Kept.read(in), Kept::orNewer);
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
    for (Member voter : node.voters()) {
      if (!voter.name().equals(node.config().name())) {
        var _ =
            node.rpc().call(voter.name(), METHOD, new byte[0], CALL_LIMIT).thenAccept(this::merge);
      }
    }
  }
}
