package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.crosscut.bank.align.NameBins;
import org.crosscut.bank.groups.Filing;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.names.PackedLists;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.files.MemorySpill;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.LabelIndex;
import org.crosscut.ledger.LabelPart;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Names;
import org.jspecify.annotations.Nullable;

/**
 * A bank's {@link LabelTable} in the making. The names are dealt into its parts on disk, and each
 * range then takes some of those. They go to the voters while the hub solves, so that only the
 * labels are left for the end of the round.
 */
public final class TableDraft implements AutoCloseable {
  /**
   * What is kept of a part.
   *
   * @param rows in the table's order
   * @param earlier the packed {@link #earlierLabels} plus one, in the order of ids, for other
   *     ranges
   * @param namesAt where its file of names waits
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Part(
      int number, int[] rows, int[] bucketEnds, byte[] earlier, long namesAt, int namesBytes) {}

  private final Team team;
  private final RowMap map;
  private final Voters voters;
  private final Progress progress;
  private final int[] lastingKeys;

  /** One more than its part, or zero if that is another range's. */
  private final byte[] partOfRow;

  private final int[] earlierLabels;
  private final Int2IntMap earlierRings = new Int2IntOpenHashMap();
  private final NameBins names;
  private final MemorySpill namesFiles = new MemorySpill();
  private final List<Part> parts;
  private @Nullable Aside<List<String>> storingNames;
  private @Nullable Aside<List<String>> storingLabels;
  private @Nullable Aside<List<String>> storingRowMaps;

  /**
   * Sorts the names, and looks them up in an earlier table. It stores nothing yet. Collective.
   *
   * @param earlier that table's name, if there is one
   */
  public TableDraft(Post post, Voters voters, @Nullable String earlier, Progress progress) {
    this.team = post.team();
    this.map = post.map();
    this.voters = voters;
    this.progress = progress;
    this.lastingKeys = new int[map.rows()];
    this.partOfRow = new byte[map.rows()];
    this.earlierLabels = new int[earlier == null ? 0 : map.rows()];
    int count = LabelPart.count(map.rows());
    Partition writers = Partition.even(count, team.size());
    int first = writers.first(team.rank());
    int end = writers.first(team.rank() + 1);
    int[] rowOfId = map.rowsOfIds();
    this.names =
        new NameBins(
            map.names(),
            id -> rowOfId[id],
            count,
            new NameBins.Dealer() {
              @Override
              public int binOf(int row, byte[] name, int from, int to) {
                return Names.rangeOf(LabelTable.hash(name, from, to), count);
              }

              @Override
              public boolean keepsNamesIn(int part) {
                return part >= first && part < end;
              }
            });
    try {
      this.parts = Parallel.mapFewAtOnce(end - first, i -> begin(first + i, earlier));
      if (team.size() > 1 && earlier != null) share(writers);
    } catch (RuntimeException | Error e) {
      names.close();
      namesFiles.close();
      throw e;
    }
  }

  private Part begin(int number, @Nullable String earlier) {
    NameBins.Bin bin = names.read(number);
    LabelPart part = new LabelPart(map.rows(), bin.names());
    int[] order = part.order();
    int[] rows = Tables.select(bin.tags(), order);
    for (int place = 0; place < rows.length; place++)
      lastingKeys[rows[place]] = (int) part.hash(place);
    for (int row : rows) partOfRow[row] = (byte) (number + 1);
    byte[] told = {};
    if (earlier != null) {
      Int2IntMap inRings = new Int2IntOpenHashMap();
      int[] clusters = part.clustersIn((one, of) -> voters.excerpt(earlier, one, of), inRings);
      int[] byId = new int[rows.length];
      for (int place = 0; place < rows.length; place++) byId[order[place]] = clusters[place] + 1;
      noteEarlier(bin.tags(), byId);
      if (team.size() > 1) told = PackedLists.ANY.pack(byId, 0, byId.length);
      synchronized (earlierRings) {
        inRings
            .int2IntEntrySet()
            .forEach(member -> earlierRings.put(rows[member.getIntKey()], member.getIntValue()));
      }
    }
    byte[] file = part.namesFile();
    long at = namesFiles.reserve(file.length);
    namesFiles.write(at, MemorySegment.ofArray(file));
    return new Part(number, rows, part.bucketEnds(), told, at, file.length);
  }

  private void noteEarlier(int[] rows, int[] labelsPlusOne) {
    for (int i = 0; i < rows.length; i++) earlierLabels[rows[i]] = labelsPlusOne[i] - 1;
  }

  /** Each range knows the rows of all parts, so only the labels travel. */
  private void share(Partition writers) {
    ByteWriter out = new ByteWriter();
    parts.forEach(part -> out.writeBytes(part.earlier));
    ByteReader in = new ByteReader(Packed.join(Collectives.allGather(team, out.toArray())));
    List<byte[]> byPart = new ArrayList<>();
    while (in.remaining() > 0) byPart.add(in.readBytes());
    Parallel.forEach(
        byPart.size(),
        part -> {
          if (writers.owner(part) == team.rank()) return;
          int[] rows = names.read(part).tags();
          int[] labels = new int[rows.length];
          PackedLists.ANY.unpack(byPart.get(part), labels, 0, labels.length);
          noteEarlier(rows, labels);
        });
    int[] members = earlierRings.keySet().intStream().sorted().toArray();
    int[] rings = Arrays.stream(members).map(earlierRings).toArray();
    earlierRings.putAll(
        new Int2IntOpenHashMap(
            Collectives.allGather(team, members), Collectives.allGather(team, rings)));
  }

  /** By row, a hash of its name that is the same in every round; zero if another range has it. */
  int[] lastingKeys() {
    return lastingKeys;
  }

  /** By row, its cluster in the earlier table, or -1. It is empty if there is no such table. */
  int[] earlierLabels() {
    return earlierLabels;
  }

  /** By row, for those that the earlier table had in a ring candidate. Its order is arbitrary. */
  Int2IntMap earlierRings() {
    return earlierRings;
  }

  /** Starts to store the names. */
  void storeNames() {
    storingNames =
        storing(
            "storing names",
            part -> {
              byte[] file = new byte[part.namesBytes];
              namesFiles.read(part.namesAt, MemorySegment.ofArray(file));
              return file;
            });
  }

  /** Starts to store what turns the hub's groups into names, after the round. */
  void storeRowMaps() {
    storingRowMaps = storing("storing rows", part -> Filing.rowMap(part.rows));
  }

  /** At rank 0, those files of all parts, if any. Collective. */
  List<String> awaitRowMaps() {
    return storingRowMaps == null ? List.of() : Gathering.fileNames(team, storingRowMaps.await());
  }

  private Aside<List<String>> storing(String name, Function<Part, byte[]> file) {
    return new Aside<>(
        name,
        () -> {
          try (var _ = progress.span(name)) {
            return Parallel.mapWithWaits(
                parts.size(), i -> voters.store(parts.get(i).number, file.apply(parts.get(i))));
          }
        });
  }

  /** Reads this range's names of some rows, for {@link #members}. Any thread may. */
  byte[] namesOf(int[] rows) {
    Int2IntMap idOfRow = new Int2IntOpenHashMap(rows, map.nameIdsOf(rows));
    return Packed.join(
        Parallel.mapWithWaits(parts.size(), i -> namesOf(parts.get(i).number, rows, idOfRow))
            .toArray(byte[][]::new));
  }

  /**
   * Starts to store the labels.
   *
   * @param ids by label, below level 4; else null, and left to the index
   */
  void storeLabels(int[] labelOfRow, int @Nullable [] ids, Int2IntMap candidateOfRow) {
    long[] isMember = Bits.below(labelOfRow.length);
    candidateOfRow.keySet().forEach(row -> Bits.add(isMember, row));
    storingLabels =
        storing(
            "storing labels",
            part -> {
              int[] labels = Tables.select(labelOfRow, part.rows);
              int[] candidates = new int[labels.length];
              Arrays.fill(candidates, LabelTable.NO_CANDIDATE);
              for (int place : Bits.placesOfMembers(isMember, part.rows, labels.length)) {
                candidates[place] = candidateOfRow.get(part.rows[place]);
              }
              return ids == null
                  ? LabelPart.packedLabelsFile(part.bucketEnds, labels, candidates)
                  : LabelPart.labelsFile(part.bucketEnds, Tables.select(ids, labels), candidates);
            });
  }

  /**
   * All members of ring candidates, numbered and ordered by row. Collective.
   *
   * @param names from {@link #namesOf}
   */
  List<LabelIndex.Member> members(
      IntUnaryOperator idOfRow, Int2IntMap candidateOfRow, byte[] names) {
    ByteReader in = new ByteReader(Packed.join(Collectives.allGather(team, names)));
    List<LabelIndex.Member> members = new ArrayList<>();
    while (in.remaining() > 0) {
      int row = in.readVarInt();
      members.add(
          new LabelIndex.Member(
              row, in.readBytes(), idOfRow.applyAsInt(row), candidateOfRow.get(row)));
    }
    members.sort(Comparator.comparingInt(LabelIndex.Member::number));
    return members;
  }

  /** Each of the chosen rows that is in the part, and then its name. */
  private byte[] namesOf(int part, int[] chosen, Int2IntMap idOfRow) {
    ByteWriter out = new ByteWriter();
    NameBins.Bin some =
        names.readAround(
            part,
            Arrays.stream(chosen).filter(row -> partOfRow[row] == (byte) (part + 1)).map(idOfRow));
    int[] rows = some.tags();
    for (int i = 0; i < rows.length; i++) {
      if (idOfRow.containsKey(rows[i])) some.names().write(i, out.writeVarInt(rows[i]));
    }
    return out.toArray();
  }

  /** At rank 0, the files of all parts as a {@link LabelIndex} lists them. Collective. */
  List<String> awaitFiles() {
    List<String> nameFiles = Objects.requireNonNull(storingNames).await();
    List<String> labelFiles = Objects.requireNonNull(storingLabels).await();
    List<String> own = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      own.add(nameFiles.get(i));
      own.add(labelFiles.get(i));
    }
    return Gathering.fileNames(team, own);
  }

  @Override
  public void close() {
    if (storingNames != null) storingNames.close();
    if (storingLabels != null) storingLabels.close();
    if (storingRowMaps != null) storingRowMaps.close();
    namesFiles.close();
    names.close();
  }
}
