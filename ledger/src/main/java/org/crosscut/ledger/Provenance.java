package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.Load.Rows;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger knows about its rows beside their sums: their one currency, the {@link Load}s that
 * they came in, and their {@link Payees}. The log's apply thread changes it, and any may read it.
 * In a checkpoint it is the file {@code ledger.provenance}, version 1, which releases before 0.3
 * lack:
 *
 * <pre>
 * File = Envelope(currency:string count:varint (bank:varint Payees){count} count:varint Load{count})
 * Load = id:string note:string beganMillis:zigzag position:varint
 *        count:varint (first:varint last:varint){count}
 * </pre>
 */
public final class Provenance {
  private static final String FILE = "ledger.provenance";
  private static final String FORMAT = "crosscut.provenance";
  private static final int VERSION = 1;
  private static final int HEAP_BYTES_A_LOAD = 1500;

  private final Map<Integer, Payees> payees = new TreeMap<>();
  private final Map<String, Load> loads = new LinkedHashMap<>();
  private String currency = "";

  Provenance() {}

  /** The first currency that any batch named, or "". */
  public synchronized String currency() {
    return currency;
  }

  public synchronized List<Load> loads() {
    return List.copyOf(loads.values());
  }

  public synchronized Payees payees(int bank) {
    return payees.getOrDefault(bank, Payees.NONE);
  }

  synchronized long heapBytes() {
    return (long) HEAP_BYTES_A_LOAD * loads.size();
  }

  /** The load that has all of this batch's rows already, if there is one. */
  synchronized @Nullable Load holder(Origin origin) {
    Load.Part part = origin.part();
    Load load = part == null ? null : loads.get(part.id());
    return part != null && load != null && load.missing(part.rows()).isEmpty() ? load : null;
  }

  /** Why a batch that is not saved yet must not be, or "". */
  synchronized String objection(Origin origin) {
    if (!currency.isEmpty()
        && !origin.currency().isEmpty()
        && !currency.equals(origin.currency())) {
      return "line %d: this is in %s, but the cluster keeps %s. Convert the amounts first"
          .formatted(origin.currencyLine(), origin.currency(), currency);
    }
    Load.Part part = origin.part();
    Load load = part == null ? null : loads.get(part.id());
    return part == null || load == null || load.missing(part.rows()).equals(List.of(part.rows()))
        ? ""
        : "another sender has just saved some of these rows of the load";
  }

  /** Counts a batch in that is being saved. */
  synchronized void add(Origin origin, long position, long timeMillis) {
    origin.payees().forEach((bank, more) -> payees.merge(bank, more, Payees::plus));
    addKnown(origin, position, timeMillis);
  }

  /** Learns from a batch whose rows are saved: perhaps long ago, and with none of this said. */
  synchronized void addKnown(Origin origin, long position, long timeMillis) {
    currency = currency.isEmpty() ? origin.currency() : currency;
    Load.Part part = origin.part();
    if (part != null && holder(origin) == null) {
      Load load =
          loads.getOrDefault(part.id(), new Load(part.id(), part.note(), timeMillis, 0, List.of()));
      loads.put(part.id(), load.with(part.rows(), Math.max(position, load.position())));
    }
  }

  /** Forgets the loads whose transfers are all before this position. */
  synchronized void forgetBefore(long position) {
    loads.values().removeIf(load -> load.position() < position);
  }

  synchronized void checkpoint(Path folder) throws IOException {
    ByteWriter out = new ByteWriter().writeString(currency).writeVarInt(payees.size());
    payees.forEach((bank, sums) -> sums.write(out.writeVarInt(bank)));
    out.writeVarInt(loads.size());
    for (Load load : loads.values()) {
      out.writeString(load.id()).writeString(load.note()).writeSignedVarLong(load.beganMillis());
      out.writeVarLong(load.position()).writeVarInt(load.saved().size());
      load.saved().forEach(rows -> out.writeVarLong(rows.first()).writeVarLong(rows.last()));
    }
    Files.write(folder.resolve(FILE), Envelope.seal(FORMAT, VERSION, out.toArray()));
  }

  /** Fills a new one from a checkpoint that has the file. */
  synchronized void restore(Path folder) throws IOException {
    ByteReader in = Envelope.read(FORMAT, VERSION, Files.readAllBytes(folder.resolve(FILE)));
    currency = in.readString();
    for (int left = in.readVarInt(); left > 0; left--) {
      payees.put(in.readVarInt(), Payees.read(in));
    }
    for (int left = in.readVarInt(); left > 0; left--) {
      String id = in.readString();
      loads.put(
          id,
          new Load(id, in.readString(), in.readSignedVarLong(), in.readVarLong(), readRows(in)));
    }
    in.expectEnd();
  }

  private static List<Rows> readRows(ByteReader in) {
    List<Rows> saved = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      saved.add(new Rows(in.readVarLong(), in.readVarLong()));
    }
    return List.copyOf(saved);
  }
}
