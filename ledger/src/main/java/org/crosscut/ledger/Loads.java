package org.crosscut.ledger;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Load.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The streams that a bank has saved offsets of, and the files that it has lately been sent. In a
 * checkpoint:
 *
 * <pre>
 * Loads = count:varint Load{count} count:varint File{count} basis:string running:string
 *         [count:varint Outsiders{count}]                                    once guarded
 *         [changeFiles:varint number:varint{one a File}]                     from version 9 on
 * File  = Load count:varint (day:zigzag rows:varint again:u8){count}
 * Outsiders = stream:string count:varint (banks:varint lastOffset:zigzag){count}
 * </pre>
 */
final class Loads {
  /** Forgetting a file doubles nothing. At worst, running it again needs --resume. */
  private static final int MOST_FILES = 1000;

  /** About 20 MB of heap, in units of one range of offsets. It is 100,000 streams with no gaps. */
  private static final long MOST_WEIGHT = 200_000;

  private static final int NOTE_CHARS_A_RANGE = 100;

  /** What a file with no ids has added to one day, and whether on top of equal rows. */
  record Share(long rows, boolean again) {
    static final Share NONE = new Share(0, false);

    Share plus(Share more) {
      return new Share(rows + more.rows, again || more.again);
    }
  }

  /**
   * Where a stream may have payments with non-members.
   *
   * @param lastOffsets by how many banks had joined, the last offset of a batch that had any
   */
  record Outsiders(Map<Integer, Long> lastOffsets) {
    static final Outsiders NONE = new Outsiders(Map.of());

    /** Whether the row at an offset may have been saved while that bank was no member yet. */
    boolean mayHave(int bank, long offset) {
      return !lastOffsets.isEmpty()
          && lastOffsets.entrySet().stream()
              .anyMatch(each -> bank >= each.getKey() && offset <= each.getValue());
    }

    private Outsiders with(int banks, long lastOffset) {
      Map<Integer, Long> more = new TreeMap<>(lastOffsets);
      more.merge(banks, lastOffset, Math::max);
      return new Outsiders(Map.copyOf(more));
    }
  }

  private record File(Load load, Map<Integer, Share> days) {}

  private final Map<String, Load> streams = new LinkedHashMap<>();
  private final SequencedMap<String, File> files = new LinkedHashMap<>();
  private final Map<String, Outsiders> outsiders = new TreeMap<>();

  /** Those of the files that have updates or deletes are numbered from 1, as they begin. */
  private final Map<String, Integer> numbers = new HashMap<>();

  private int changeFiles;
  private long weight;
  private long forgottenUpTo;
  private String basis = "0";

  /** The id of the file that was saved from last, and the basis on which it began. */
  private String running = "";

  String basis() {
    return basis;
  }

  List<Load> all() {
    return Stream.concat(streams.values().stream(), files.values().stream().map(File::load))
        .toList();
  }

  @Nullable Load stream(String id) {
    return streams.get(id);
  }

  Outsiders outsiders(String stream) {
    return outsiders.getOrDefault(stream, Outsiders.NONE);
  }

  void addOutsiders(String stream, int banks, long lastOffset) {
    if (!stream.startsWith(Load.OF_TOPIC))
      outsiders.put(stream, outsiders(stream).with(banks, lastOffset));
  }

  /** Release 0.5 did not record which streams had any, so all may. */
  void assumeOutsiders(int banks) {
    streams.forEach((id, stream) -> addOutsiders(id, banks, stream.next() - 1));
  }

  /** Whether a batch of that load has been saved. */
  boolean hasBegun(FileLoad file) {
    return files.containsKey(file.id());
  }

  /** How many files with updates began before that one; or all, if it is none of them. */
  int changeFilesBefore(@Nullable FileLoad file) {
    Integer number = file == null ? null : numbers.get(file.id());
    return number == null ? changeFiles : number - 1;
  }

  /** That file has updates, or has come after a loss. */
  void addChangeFile(FileLoad file) {
    numbers.computeIfAbsent(file.id(), _ -> ++changeFiles);
  }

  void addStream(Load stream) {
    weight += weight(stream) - weight(streams.put(stream.id(), stream));
  }

  private static long weight(@Nullable Load stream) {
    return stream == null
        ? 0
        : 1L + stream.saved().size() + stream.note().length() / NOTE_CHARS_A_RANGE;
  }

  boolean isFull() {
    return weight >= MOST_WEIGHT;
  }

  /** Offsets that adjoin saved ones always fit. */
  boolean hasRoomFor(Load.Part part) {
    Load stream = streams.get(part.id());
    return !isFull() || (stream != null && weight(stream.with(part.rows(), 0)) <= weight(stream));
  }

  /**
   * @throws Refused if the part is a topic's, and would overlap the saved offsets or leave a gap
   */
  void requireNext(Load.Part part) {
    Load stream = streams.get(part.id());
    long next = stream == null ? 0 : stream.next();
    if (part.isOfTopic() && part.rows().first() != next) {
      throw new Refused(Refusal.of(Refusal.OFFSET, "this partition goes on at offset " + next));
    }
  }

  void add(Load.Part part, long position, Stamp stamp, boolean guarded) {
    Load empty = new Load(part.id(), part.note(), stamp.dateMillis(), 0, List.of());
    Load stream = streams.getOrDefault(part.id(), empty).with(part.rows(), position);
    boolean renews = guarded && part.isOfTopic() && !part.note().isEmpty();
    addStream(renews ? stream.withNote(part.note()) : stream);
  }

  /** Forgets the streams that have had no batch since. */
  void forgetStreamsUpTo(long position) {
    if (position > forgottenUpTo) {
      forgottenUpTo = position;
      streams
          .values()
          .removeIf(
              stream -> stream.position() <= position && !stream.id().startsWith(Load.OF_TOPIC));
      outsiders.keySet().retainAll(streams.keySet());
      weight = streams.values().stream().mapToLong(Loads::weight).sum();
    }
  }

  /** Whether no other file has been saved from since this one's sender began to check it. */
  boolean admits(FileLoad file, boolean dryRun) {
    return file.basis().equals(basis) || (!dryRun && running.equals(run(file)));
  }

  private static String run(FileLoad file) {
    return file.id() + " " + file.basis();
  }

  Share share(FileLoad file, int day) {
    File known = files.get(file.id());
    return known == null ? Share.NONE : known.days.getOrDefault(day, Share.NONE);
  }

  void add(
      FileLoad file, byte[] keyDigest, Receipt receipt, Map<Integer, Share> days, Stamp stamp) {
    File known = files.remove(file.id());
    Load load =
        known == null
            ? new Load(file.id(), file.note(), stamp.dateMillis(), 0, List.of())
            : known.load;
    long before = load.saved().isEmpty() ? 0 : load.saved().getLast().last();
    Map<Integer, Share> shares = known == null ? new TreeMap<>() : known.days;
    days.forEach((day, more) -> shares.merge(day, more, Share::plus));
    Rows more = new Rows(before + 1, before + receipt.changes());
    files.put(file.id(), new File(load.with(more, receipt.position()), shares));
    if (files.size() > MOST_FILES) {
      numbers.remove(files.pollFirstEntry().getKey());
    }
    running = run(file);
    // The key tells this history from that of a restored copy, which reaches the same position.
    basis = receipt.position() + "-" + HexFormat.of().formatHex(keyDigest);
  }

  void write(ByteWriter out, boolean guarded) {
    out.writeVarInt(streams.size());
    streams.values().forEach(stream -> stream.write(out));
    out.writeVarInt(files.size());
    for (File file : files.values()) {
      file.load.write(out);
      out.writeVarInt(file.days.size());
      file.days.forEach((day, share) ->
          out.writeSignedVarLong(day).writeVarLong(share.rows).writeBoolean(share.again));
    }
    out.writeString(basis).writeString(running);
    if (!guarded) return;
    out.writeVarInt(outsiders.size());
    outsiders.forEach((stream, some) -> {
      out.writeString(stream).writeVarInt(some.lastOffsets.size());
      new TreeMap<>(some.lastOffsets)
          .forEach((banks, last) -> out.writeVarInt(banks).writeSignedVarLong(last));
    });
  }

  void writeChangeFiles(ByteWriter out) {
    out.writeVarInt(changeFiles);
    files.keySet().forEach(id -> out.writeVarInt(numbers.getOrDefault(id, 0)));
  }

  /** Comes after {@link #read}. */
  void readChangeFiles(ByteReader in) {
    changeFiles = in.readVarInt();
    for (String id : files.keySet()) {
      int number = in.readVarInt();
      if (number > 0) numbers.put(id, number);
    }
  }

  /** Fills a new one from a checkpoint. */
  void read(ByteReader in, boolean guarded) {
    for (int left = in.readVarInt(); left > 0; left--) {
      addStream(Load.read(in));
    }
    for (int left = in.readVarInt(); left > 0; left--) {
      File file = new File(Load.read(in), new TreeMap<>());
      for (int days = in.readVarInt(); days > 0; days--) {
        file.days.put((int) in.readSignedVarLong(), new Share(in.readVarLong(), in.readBoolean()));
      }
      files.put(file.load.id(), file);
    }
    basis = in.readString();
    running = in.readString();
    for (int left = guarded ? in.readVarInt() : 0; left > 0; left--) {
      String stream = in.readString();
      for (int more = in.readVarInt(); more > 0; more--) {
        addOutsiders(stream, in.readVarInt(), in.readSignedVarLong());
      }
    }
  }
}
