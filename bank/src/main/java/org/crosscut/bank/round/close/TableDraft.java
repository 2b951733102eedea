package org.crosscut.bank.round.close;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.names.NameShuffle;
import org.crosscut.bank.round.names.OwnNames;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Aside;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.LabelIndex;
import org.crosscut.ledger.LabelPart;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Names;
import org.crosscut.protocol.wire.RingOverlaps;

/**
 * One rank's parts of the bank's {@link LabelTable}. Their names go to the voters while the hub
 * solves, so that only the labels are left for the end of the round.
 */
public final class TableDraft implements AutoCloseable {
  private static final int NAMES_A_CALL = 1 << 15;

  private final RowMap map;
  private final Voters voters;
  private final Partition writers;
  private final List<LabelPart> parts = new ArrayList<>();

  /** The rows of the parts' accounts, end to end. */
  private final int[] rows;

  private final Partition accountsOfParts;
  private final Remote atRows;
  private final List<Aside<List<String>>> storing = new ArrayList<>();
  private List<LabelIndex.Member> members = List.of();
  private Int2IntMap candidates = new Int2IntOpenHashMap();

  /** By row, for those of the parts' accounts that the earlier table had in a ring candidate. */
  private final Int2IntMap earlierCandidates = new Int2IntOpenHashMap();

  /** Sorts all ranks' names into the parts, and starts to store them. Collective. */
  public TableDraft(RowMap map, OwnNames names, Voters voters) {
    this.map = map;
    this.voters = voters;
    int accounts = map.seats().rows();
    this.writers = Partition.even(LabelPart.count(accounts), map.team().size());
    List<int[]> partOf =
        Parallel.map(
            names.slices().size(), i -> LabelPart.of(names.slices().get(i), writers.total()));
    NameShuffle shuffle = new NameShuffle(map.team(), writers, Tables.join(partOf));
    List<Names> arrived = shuffle.names(names.slices());
    parts.addAll(Parallel.map(arrived.size(), i -> new LabelPart(accounts, arrived.get(i))));
    this.rows = Tables.join(shuffle.values(Tables.join(names.rows())));
    this.accountsOfParts =
        Partition.ofSizes(
            IntStream.concat(arrived.stream().mapToInt(Names::size), IntStream.of(0)).toArray());
    this.atRows = map.seats().at(rows);
    store(i -> parts.get(i).namesFile());
  }

  /** By seat, each row's cluster in a stored table, or -1. Collective. */
  int[] labelsIn(String table) {
    List<Int2IntOpenHashMap> inRings = parts.stream().map(_ -> new Int2IntOpenHashMap()).toList();
    List<int[]> labels =
        Parallel.map(
            parts.size(),
            i ->
                parts
                    .get(i)
                    .clustersIn((part, of) -> voters.excerpt(table, part, of), inRings.get(i)));
    for (int part = 0; part < parts.size(); part++) {
      for (Int2IntMap.Entry entry : inRings.get(part).int2IntEntrySet()) {
        earlierCandidates.put(
            rows[accountsOfParts.first(part) + entry.getIntKey()], entry.getIntValue());
      }
    }
    int[] bySeat = map.seats().table(-1);
    atRows.combineInto(bySeat, Tables.join(labels), Math::max);
    return bySeat;
  }

  /** By seat, each row's ring in the table that {@link #labelsIn} has read, or -1. Collective. */
  int[] earlierRings() {
    int[] group = map.seats().table(-1);
    atRows.combineInto(
        group,
        Arrays.stream(rows).map(row -> earlierCandidates.getOrDefault(row, -1)).toArray(),
        Math::max);
    return group;
  }

  /** Starts to store the labels, which are by seat. Collective. */
  void label(int[] labels, Int2IntMap candidateOfRow) {
    int[] cluster = atRows.fetch(labels);
    candidates = candidateOfRow;
    members =
        Arrays.stream(Indices.where(rows.length, i -> candidateOfRow.containsKey(rows[i])))
            .mapToObj(i ->
                new LabelIndex.Member(rows[i], name(i), cluster[i], candidateOfRow.get(rows[i])))
            .toList();
    store(part -> {
      int first = accountsOfParts.first(part);
      return parts
          .get(part)
          .labelsFile(
              Arrays.copyOfRange(cluster, first, accountsOfParts.first(part + 1)),
              account ->
                  candidateOfRow.getOrDefault(rows[first + account], LabelTable.NO_CANDIDATE));
    });
  }

  private byte[] name(int account) {
    int part = accountsOfParts.owner(account);
    return parts.get(part).name(account - accountsOfParts.first(part));
  }

  /**
   * For this rank's part of the rows that have a value, pairs of the account's number in the ledger
   * and that value. The ledger lacks an account that only other banks know of.
   */
  int[] inLedger(Int2IntMap valueOfRow, int bank) {
    int[] chosen = Indices.where(rows.length, i -> valueOfRow.containsKey(rows[i]));
    IntArrayList pairs = new IntArrayList();
    for (int from = 0; from < chosen.length; from += NAMES_A_CALL) {
      int to = Math.min(chosen.length, from + NAMES_A_CALL);
      int[] numbers =
          voters.numbers(bank, Arrays.stream(chosen, from, to).mapToObj(this::name).toList());
      for (int i = from; i < to; i++) {
        if (numbers[i - from] >= 0)
          pairs.addAll(IntArrayList.of(numbers[i - from], valueOfRow.get(rows[chosen[i]])));
      }
    }
    return pairs.toIntArray();
  }

  private void store(IntFunction<byte[]> fileOfPart) {
    int first = writers.first(map.team().rank());
    storing.add(
        new Aside<>(
            "label-table",
            () -> Parallel.map(parts.size(), i -> voters.store(first + i, fileOfPart.apply(i)))));
  }

  /** At rank 0, the files of all parts as a {@link LabelIndex} lists them. Collective. */
  List<String> awaitFiles() {
    List<List<String>> byKind = storing.stream().map(Aside::await).toList();
    List<String> own = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      for (List<String> files : byKind) {
        own.add(files.get(part));
      }
    }
    return Gathering.fileNames(map.team(), own);
  }

  /** This rank's part of the ring candidates' members. Collective. */
  RingEvidence.Members members() {
    int[] bySeat = map.seats().table(-1);
    Arrays.setAll(bySeat, seat -> map.seats().first() + seat);
    int[] rowAsPaid = map.toPaid(bySeat);
    List<RingEvidence.Payer> payers = new ArrayList<>();
    for (Pieces.Piece piece : map.paid().ofPeers()) {
      int before = map.paid().first() - map.paid().start(piece.peer());
      IntStream.range(piece.from(), piece.to())
          .filter(i -> candidates.containsKey(rowAsPaid[i]))
          .forEach(i -> payers.add(new RingEvidence.Payer(rowAsPaid[i], piece.peer(), before + i)));
    }
    return new RingEvidence.Members(members, payers);
  }

  /**
   * At rank 0, how tonight's ring candidates overlap with the rings that it remembers, and with
   * tonight's clusters. Collective.
   */
  RingOverlaps ringOverlaps(RingMemory memory) {
    long[] hashes =
        members.stream().mapToLong(m -> RingMemory.hash(new String(m.name(), UTF_8))).toArray();
    int[] groups = members.stream().mapToInt(LabelIndex.Member::candidate).toArray();
    Long2IntMap groupOfHash =
        new Long2IntOpenHashMap(
            Collectives.gather(map.team(), hashes), Collectives.gather(map.team(), groups));
    int[] labelled =
        members.stream().flatMapToInt(m -> IntStream.of(m.candidate(), m.cluster())).toArray();
    return RingOverlaps.count(
        memory.round(),
        memory.forgotten(),
        memory.sightings(groupOfHash),
        Collectives.gather(map.team(), labelled));
  }

  @Override
  public void close() {
    storing.forEach(Aside::close);
  }
}
