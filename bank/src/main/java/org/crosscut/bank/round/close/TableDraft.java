package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.crosscut.bank.align.NameBins;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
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
 * rank then takes a range of those. They go to the voters while the hub solves, so that only the
 * labels are left for the end of the round.
 */
public final class TableDraft implements AutoCloseable {
  /** What is kept of a part: its rows in the table's order, and where each bucket ends. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Part(int number, int[] rows, int[] bucketEnds, String namesFile) {}

  private final Team team;
  private final RowMap map;
  private final Voters voters;
  private final int[] lastingKeys;
  private final byte[] partOfRow;
  private final int[] earlierLabels;
  private final Int2IntMap earlierRings = new Int2IntOpenHashMap();
  private final NameBins names;
  private final List<Part> parts;
  private @Nullable Aside<List<String>> storingLabels;

  /**
   * Stores the names, and looks them up in an earlier table. Collective.
   *
   * @param earlier that table's name, if there is one
   */
  public TableDraft(Post post, Voters voters, @Nullable String earlier) {
    this.team = post.team();
    this.map = post.map();
    this.voters = voters;
    this.lastingKeys = new int[map.rows()];
    this.partOfRow = new byte[map.rows()];
    this.earlierLabels = new int[map.rows()];
    Arrays.fill(earlierLabels, -1);
    int count = LabelPart.count(map.rows());
    Partition writers = Partition.even(count, team.size());
    int first = writers.first(team.rank());
    int end = writers.first(team.rank() + 1);
    this.names =
        new NameBins(
            map.names(),
            map::rowOfId,
            count,
            (_, name, from, to) -> {
              int part = Names.rangeOf(LabelTable.hash(name, from, to), count);
              return part >= first && part < end ? part : -1;
            });
    try {
      this.parts = Parallel.mapFewAtOnce(end - first, i -> begin(first + i, earlier));
      if (team.size() > 1) share(Math.ceilDiv(count, team.size()));
    } catch (RuntimeException | Error e) {
      names.close();
      throw e;
    }
  }

  private Part begin(int number, @Nullable String earlier) {
    NameBins.Bin bin = names.read(number);
    LabelPart part = new LabelPart(map.rows(), bin.names());
    int[] rows = Tables.select(bin.tags(), part.order());
    for (int place = 0; place < rows.length; place++)
      lastingKeys[rows[place]] = (int) part.hash(place);
    for (int row : rows) partOfRow[row] = (byte) number;
    if (earlier != null) {
      Int2IntMap inRings = new Int2IntOpenHashMap();
      int[] clusters = part.clustersIn((one, of) -> voters.excerpt(earlier, one, of), inRings);
      for (int place = 0; place < rows.length; place++)
        earlierLabels[rows[place]] = clusters[place];
      synchronized (earlierRings) {
        inRings
            .int2IntEntrySet()
            .forEach(member -> earlierRings.put(rows[member.getIntKey()], member.getIntValue()));
      }
    }
    return new Part(number, rows, part.bucketEnds(), voters.store(number, part.namesFile()));
  }

  /** A part from each rank at a time, which keeps the messages small. */
  private void share(int mostParts) {
    for (int i = 0; i < mostParts; i++) {
      int[] own = i < parts.size() ? parts.get(i).rows : new int[0];
      int[] rows = Collectives.allGather(team, own);
      for (int[] byRow : List.of(lastingKeys, earlierLabels)) {
        int[] values = Collectives.allGather(team, Tables.select(byRow, own));
        for (int at = 0; at < rows.length; at++) byRow[rows[at]] = values[at];
      }
    }
    int[] members = earlierRings.keySet().intStream().sorted().toArray();
    int[] rings = Arrays.stream(members).map(earlierRings).toArray();
    earlierRings.putAll(
        new Int2IntOpenHashMap(
            Collectives.allGather(team, members), Collectives.allGather(team, rings)));
  }

  /** By row, a hash of its name that is the same in every round. */
  int[] lastingKeys() {
    return lastingKeys;
  }

  /** By row, its cluster in the earlier table, or -1. */
  int[] earlierLabels() {
    return earlierLabels;
  }

  /** By row, for those that the earlier table had in a ring candidate. Its order is arbitrary. */
  Int2IntMap earlierRings() {
    return earlierRings;
  }

  /** Reads this rank's names of some rows, for {@link #label}. Any thread may. */
  byte[] namesOf(int[] rows) {
    Int2IntMap idOfRow = new Int2IntOpenHashMap(rows, map.nameIdsOf(rows));
    return Packed.join(
        Parallel.mapWithWaits(parts.size(), i -> namesOf(parts.get(i).number, rows, idOfRow))
            .toArray(byte[][]::new));
  }

  /**
   * Starts to store the labels, which are by row, and takes them over. Returns all members of ring
   * candidates, numbered and ordered by row. Collective.
   *
   * @param names waits for the members'
   */
  List<LabelIndex.Member> label(
      int[] labels, Int2IntMap candidateOfRow, Supplier<byte[]> names, Progress progress) {
    candidateOfRow.keySet().forEach(row -> labels[row] = ~labels[row]);
    storingLabels =
        new Aside<>(
            "label-table",
            () -> {
              try (var _ = progress.span("storing labels")) {
                return Parallel.mapWithWaits(
                    parts.size(), i -> store(parts.get(i), labels, candidateOfRow));
              }
            });
    ByteReader in = new ByteReader(Packed.join(Collectives.allGather(team, names.get())));
    List<LabelIndex.Member> members = new ArrayList<>();
    while (in.remaining() > 0) {
      int row = in.readVarInt();
      members.add(
          new LabelIndex.Member(row, in.readBytes(), ~labels[row], candidateOfRow.get(row)));
    }
    members.sort(Comparator.comparingInt(LabelIndex.Member::number));
    return members;
  }

  /** A member's label is {@code marked} by its complement. */
  private String store(Part part, int[] marked, Int2IntMap candidateOfRow) {
    int[] labels = Tables.select(marked, part.rows);
    int[] candidates = new int[labels.length];
    Arrays.fill(candidates, LabelTable.NO_CANDIDATE);
    for (int place = 0; place < labels.length; place++) {
      if (labels[place] < 0) {
        labels[place] = ~labels[place];
        candidates[place] = candidateOfRow.get(part.rows[place]);
      }
    }
    return voters.store(part.number, LabelPart.labelsFile(part.bucketEnds, labels, candidates));
  }

  /** Each of the chosen rows that is in the part, and then its name. */
  private byte[] namesOf(int part, int[] chosen, Int2IntMap idOfRow) {
    ByteWriter out = new ByteWriter();
    NameBins.Bin some =
        names.readAround(
            part, Arrays.stream(chosen).filter(row -> partOfRow[row] == (byte) part).map(idOfRow));
    int[] rows = some.tags();
    for (int i = 0; i < rows.length; i++) {
      if (idOfRow.containsKey(rows[i])) some.names().write(i, out.writeVarInt(rows[i]));
    }
    return out.toArray();
  }

  /** At rank 0, the files of all parts as a {@link LabelIndex} lists them. Collective. */
  List<String> awaitFiles() {
    List<String> labelFiles = Objects.requireNonNull(storingLabels).await();
    List<String> own = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      own.add(parts.get(i).namesFile);
      own.add(labelFiles.get(i));
    }
    return Gathering.fileNames(team, own);
  }

  @Override
  public void close() {
    if (storingLabels != null) storingLabels.close();
    names.close();
  }
}
