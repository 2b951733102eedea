package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.Load.Rows;
import org.crosscut.ledger.rows.Currencies;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger knows about its rows beside their sums: their one currency, the {@link Load}s that
 * they came in, and their {@link Payees}. The log's apply thread changes it, and any may read it.
 * In a checkpoint it is the file {@code ledger.provenance}, version 2, which releases before 0.3
 * lack. Version 1 ends before {@code Marked}.
 *
 * <pre>
 * File = Envelope(currency:string count:varint (bank:varint Payees){count} count:varint Load{count}
 *                 count:varint Marked{count})
 * Marked = id:string reliesOn:varint
 * Load = id:string note:string beganMillis:zigzag position:varint
 *        count:varint (first:varint last:varint){count}
 * </pre>
 */
public final class Provenance {
  private static final String FILE = "ledger.provenance";
  private static final String FORMAT = "crosscut.provenance";
  private static final int VERSION = 2;
  private static final int HEAP_BYTES_A_LOAD = 400;

  private final Map<Integer, Payees> payees = new TreeMap<>();
  private final Map<String, Load> loads = new LinkedHashMap<>();

  /** The loads with {@link Marks}, oldest first, and what each relies on. They never interleave. */
  private final SequencedMap<String, Long> marked = new LinkedHashMap<>();

  private long noteChars;
  private String currency = "";

  Provenance() {}

  /** The first currency that any batch named, or "". */
  public synchronized String currency() {
    String name = Currencies.canonical(currency);
    return Currencies.isKnown(name) ? name : "";
  }

  /** Release 0.3 kept any text, and its entries must replay against that. */
  synchronized void upgradeCurrency() {
    currency = currency();
  }

  public synchronized List<Load> loads() {
    return List.copyOf(loads.values());
  }

  public synchronized Payees payees(int bank) {
    return payees.getOrDefault(bank, Payees.NONE);
  }

  synchronized long heapBytes() {
    return (long) HEAP_BYTES_A_LOAD * loads.size() + noteChars;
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

  /** Changes with each batch that is saved with {@link Marks}. */
  synchronized String basis() {
    return marked.isEmpty()
        ? ""
        : marked.lastEntry().getKey() + "@" + positionOf(marked.lastEntry().getKey());
  }

  /** Whether a load may take more rows. One with marks ends for good when another begins. */
  synchronized boolean admits(Load.Part part, @Nullable Marks marks) {
    if (marks == null) {
      return !marked.containsKey(part.id());
    }
    return loads.containsKey(part.id())
        ? !marked.isEmpty() && marked.lastEntry().getKey().equals(part.id())
        : marks.basis().equals(basis());
  }

  /** The ids of the loads with marks, by the position of their last batch. */
  synchronized NavigableMap<Long, String> markedByPosition() {
    NavigableMap<Long, String> ids = new TreeMap<>();
    marked.keySet().forEach(id -> ids.put(positionOf(id), id));
    return ids;
  }

  /** Counts a batch in that is being saved. */
  synchronized void add(Origin origin, long position, long timeMillis) {
    origin.payees().forEach((bank, more) -> payees.merge(bank, more, Payees::plus));
    addCurrency(origin);
    addPart(origin, position, timeMillis);
  }

  synchronized void addCurrency(Origin origin) {
    currency = currency.isEmpty() ? origin.currency() : currency;
  }

  /** Learns that a batch's rows, which may have been saved long ago, are part of a load. */
  synchronized void addPart(Origin origin, long position, long timeMillis) {
    Load.Part part = origin.part();
    if (part != null && holder(origin) == null) {
      noteChars += loads.containsKey(part.id()) ? 0 : part.note().length();
      Load load =
          loads.getOrDefault(part.id(), new Load(part.id(), part.note(), timeMillis, 0, List.of()));
      loads.put(part.id(), load.with(part.rows(), Math.max(position, load.position())));
    }
  }

  /** Says that a load which has been added has marks. */
  synchronized void mark(Load.Part part, Marks marks) {
    marked.putIfAbsent(part.id(), marks.reliesOn());
  }

  /**
   * Forgets the loads whose transfers are all before this position, unless a later one relies on
   * them: an export that still lists their rows must not bring those back.
   *
   * @return the position up to which no marks are needed
   */
  synchronized long forgetBefore(long position) {
    Set<Long> reliedOn = reliedOnFrom(position);
    long horizon = horizon(position);
    long needless = 0;
    while (!marked.isEmpty() && positionOf(marked.firstEntry().getKey()) < horizon) {
      needless = positionOf(marked.pollFirstEntry().getKey());
    }
    loads
        .values()
        .removeIf(load ->
            load.position() < position
                && !marked.containsKey(load.id())
                && !reliedOn.contains(load.position()));
    measureNotes();
    return needless;
  }

  /** A position, or the oldest that a load from there on relies on. */
  synchronized long horizon(long position) {
    return reliedOnFrom(position).stream().reduce(position, Math::min);
  }

  private Set<Long> reliedOnFrom(long position) {
    return marked.entrySet().stream()
        .filter(load -> load.getValue() > 0 && positionOf(load.getKey()) >= position)
        .map(Map.Entry::getValue)
        .collect(Collectors.toSet());
  }

  private long positionOf(String id) {
    return Objects.requireNonNull(loads.get(id)).position();
  }

  private void measureNotes() {
    noteChars = loads.values().stream().mapToLong(load -> load.note().length()).sum();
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
    out.writeVarInt(marked.size());
    marked.forEach((id, reliesOn) -> out.writeString(id).writeVarLong(reliesOn));
    Files.write(folder.resolve(FILE), Envelope.seal(FORMAT, VERSION, out.toArray()));
  }

  /** Fills a new one from a checkpoint that has the file. */
  synchronized void restore(Path folder) throws IOException {
    byte[] sealed = Files.readAllBytes(folder.resolve(FILE));
    int version = Math.clamp(Envelope.version(sealed), 1, VERSION);
    ByteReader in = Envelope.read(folder.resolve(FILE), FORMAT, version, sealed);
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
    for (int left = version == 1 ? 0 : in.readVarInt(); left > 0; left--) {
      marked.put(in.readString(), in.readVarLong());
    }
    in.expectEnd();
    measureNotes();
  }

  private static List<Rows> readRows(ByteReader in) {
    List<Rows> saved = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      saved.add(new Rows(in.readVarLong(), in.readVarLong()));
    }
    return List.copyOf(saved);
  }
}
