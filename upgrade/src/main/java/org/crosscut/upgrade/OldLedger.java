package org.crosscut.upgrade;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.Payees;
import org.crosscut.ledger.PeerTotals;
import org.crosscut.ledger.Watermark;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.upgrade.OldEntry.Batch;
import org.crosscut.upgrade.OldEntry.Part;
import org.crosscut.upgrade.OldEntry.Stamp;
import org.crosscut.upgrade.OldKeys.Key;

/**
 * Decides as release 0.4 did which batches are saved, and keeps all but their rows. A checkpoint
 * has the file {@code ledger.manifest}, of version 1 to 6, and from version 2 on {@code
 * ledger.provenance}:
 *
 * <pre>
 * Manifest   = Envelope(members:string Totals Window pages:Files Keys Store
 *                       varint{3}                           from version 5 on
 *                       count:varint Cut{count}
 *                       Ages varint                         from version 2 on
 *                       Watermark ...)                      from version 3 on
 * Files      = count:varint name:string{count}
 * Store      = segments:Files epochs:Lists pins:Lists
 * Lists      = count:varint (id:varint size:varint segment:varint{size}){count}
 * Cut        = varint{4} Decimal Totals varint
 * Provenance = Envelope(currency:string Payees Loads)
 * </pre>
 */
final class OldLedger {
  static final String MANIFEST = "ledger.manifest";
  static final String FORMAT = "crosscut.ledger";
  static final int LAST_VERSION = 6;

  private static final String NO_KEY = "00".repeat(OldEntry.KEY_BYTES);

  private final OldAges ages = new OldAges();
  final OldWindow window = new OldWindow(ages);
  final OldKeys keys = new OldKeys(ages, window);
  final OldLoads loads = new OldLoads();
  final List<PeerTotals> totals = new ArrayList<>();
  final List<Payees> payees = new ArrayList<>();

  /** The checkpoint's accounts, in the order of their numbers. */
  final List<Path> pages = new ArrayList<>();

  /** The checkpoint's sums, by the first position of their epoch. */
  final Map<Long, List<Path>> segments = new TreeMap<>();

  Watermark watermark = new Watermark(0, 0, NO_KEY);

  /** Release 0.3 kept any text. */
  private String currency = "";

  /** As the checkpoint in that folder has it; empty if there is none. */
  OldLedger(Path folder, List<String> banks, int bank) throws IOException {
    for (int peer = 0; peer < banks.size(); peer++) {
      totals.add(new PeerTotals(peer, 0, BigDecimal.ZERO, 0, BigDecimal.ZERO));
      payees.add(Payees.NONE);
    }
    Path file = folder.resolve(MANIFEST);
    if (Files.notExists(file)) return;
    byte[] sealed = Files.readAllBytes(file);
    int version = Math.clamp(Envelope.version(sealed), 1, LAST_VERSION);
    ByteReader in = Envelope.read(file, FORMAT, version, sealed);
    String members = banks.get(bank) + " of " + banks;
    String saved = in.readString();
    if (!saved.equals(members)) {
      throw new IllegalArgumentException(
          "this node is configured as " + members + ", but its data belongs to " + saved);
    }
    count(OldEntry.readTotals(in));
    window.read(in, version);
    pages.addAll(OldFiles.named(folder, in));
    keys.read(folder, in, version);
    List<Path> files = OldFiles.named(folder, in);
    segments.putAll(readLists(in, files));
    var _ = readLists(in, files);
    skipNumbers(in, version > 4 ? 3 : 0);
    for (int left = in.readVarInt(); left > 0; left--) skipCut(in);
    if (version > 1) {
      ages.read(in);
      skipNumbers(in, 1);
      readProvenance(folder.resolve("ledger.provenance"));
    }
    long rows = totals.stream().mapToLong(to -> to.ownedRows() + to.mirroredRows()).sum();
    watermark = version > 2 ? Watermark.read(in) : new Watermark(rows, 0, NO_KEY);
  }

  private static Map<Long, List<Path>> readLists(ByteReader in, List<Path> files) {
    Map<Long, List<Path>> lists = new HashMap<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      List<Path> list = new ArrayList<>();
      lists.put(in.readVarLong(), list);
      for (int size = in.readVarInt(); size > 0; size--) list.add(files.get(in.readVarInt()));
    }
    return lists;
  }

  private static void skipCut(ByteReader in) {
    skipNumbers(in, 4);
    var _ = Decimal.readValue(in);
    var _ = OldEntry.readTotals(in);
    skipNumbers(in, 1);
  }

  private static void skipNumbers(ByteReader in, int count) {
    for (int left = count; left > 0; left--) {
      var _ = in.readVarLong();
    }
  }

  private void readProvenance(Path file) throws IOException {
    byte[] sealed = Files.readAllBytes(file);
    int version = Math.clamp(Envelope.version(sealed), 1, 2);
    ByteReader in = Envelope.read(file, "crosscut.provenance", version, sealed);
    currency = in.readString();
    OldEntry.readPayees(in).forEach(payees::set);
    loads.read(in, version);
    in.expectEnd();
  }

  /** Comes first, for each entry of transfers and each cut. */
  void age(long position, Stamp stamp) {
    ages.apply(position, stamp);
    keys.forgetOld();
  }

  void cut(long round, long position, OldEntry.Round cut) {
    if (cut.clocks() != null) currency = currency();
    window.cut(round, position, cut);
    loads.forgetBefore(window.erasedBefore());
  }

  /** Says whether the batch's rows are saved. */
  boolean apply(long position, Stamp stamp, Batch batch) {
    boolean before04 = batch.version() < 3;
    if (!before04) currency = currency();
    Part part = batch.part();
    OldLoads.Saved holder = part == null ? null : loads.holder(part);
    if (part != null && holder == null && !loads.admits(part, batch.marks())) return false;
    Key known = keys.find(batch.key(), part != null);
    if (known == null && holder != null) {
      if (!before04) keys.add(keyOf(batch, position, holder.position), stamp);
      if (before04 && currency.isEmpty()) currency = batch.currency();
      return false;
    }
    if (known == null) return save(position, stamp, batch);
    if (known.bodyDigest() == batch.bodyDigest()) {
      if (before04 && currency.isEmpty()) currency = batch.currency();
      if (part != null && holder == null) {
        loads.add(part, batch.marks(), batch.marks() == null ? known.savedAt() : position, stamp);
      }
    }
    return false;
  }

  private boolean save(long position, Stamp stamp, Batch batch) {
    Part part = batch.part();
    boolean foreign =
        !currency.isEmpty() && !batch.currency().isEmpty() && !currency.equals(batch.currency());
    if (foreign || (part != null && loads.hasSomeOf(part))) return false;
    if (currency.isEmpty()) currency = batch.currency();
    if (part != null) loads.add(part, batch.marks(), position, stamp);
    batch.payees().forEach((bank, more) -> payees.set(bank, payees.get(bank).plus(more)));
    count(batch.totals());
    window.add(position, stamp.dateMillis(), batch);
    keys.add(keyOf(batch, position, position), stamp);
    long rows = watermark.rows() + batch.owned() + batch.mirrored();
    if (rows > watermark.rows()) {
      watermark =
          stamp.isDateOnly()
              ? new Watermark(rows, 0, NO_KEY)
              : new Watermark(rows, position, batch.key());
    }
    return true;
  }

  private void count(List<PeerTotals> more) {
    more.forEach(peer -> totals.set(peer.bank(), totals.get(peer.bank()).plus(peer)));
  }

  private static Key keyOf(Batch batch, long position, long savedAt) {
    return new Key(
        batch.key(), position, batch.bodyDigest(), savedAt, batch.owned(), batch.mirrored());
  }

  String currency() {
    String name = Currencies.canonical(currency);
    return Currencies.isKnown(name) ? name : "";
  }

  /** Facts on which all states of one history that have them agree. */
  Map<String, String> traits() throws IOException {
    if (watermark.rows() == 0) return Map.of();
    Map<String, String> traits = new HashMap<>();
    BigDecimal sum =
        totals.stream()
            .map(peer -> peer.ownedAmount().add(peer.mirroredAmount()))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    traits.put("sum of " + watermark.rows() + " rows", sum.stripTrailingZeros().toPlainString());
    keys.fetch(Set.of(watermark.keyDigest()));
    Key last = keys.find(watermark.keyDigest(), false);
    if (last != null && last.savedAt() == watermark.position()) {
      traits.put("batch " + last.savedAt(), last.digest() + " " + last.bodyDigest());
    }
    return traits;
  }
}
