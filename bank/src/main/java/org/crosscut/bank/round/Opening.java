package org.crosscut.bank.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.Slice;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.build.KeptBlocks;
import org.crosscut.bank.round.build.Places;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.bank.round.names.AlignedShare;
import org.crosscut.bank.round.names.Alignment;
import org.crosscut.bank.round.names.HashedPages;
import org.crosscut.bank.round.names.SlicedAccounts;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Kept;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.Shards;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * One rank's start of a round, from the cut to the aligned share. Its waits are filled: names and
 * pairs are each decoded while the voters send the other, and the rows are sorted while the peers
 * agree on the names.
 */
final class Opening implements AutoCloseable {
  /** Of a rank's room, the part for bytes as the voters store them. */
  private static final int ROOM_OVER_READ_BYTES = 12;

  private final RoundSpec spec;
  private final int bank;
  private final Team team;
  private final Courier courier;
  private final Brief brief;
  private final Voters voters;
  private final long roomBytes;
  private final Progress progress;
  private final Places places;
  private List<Greeting> heard = List.of();
  private @Nullable Aside<Alignment> alignment;
  private @Nullable AlignedShare aligned;

  Opening(
      RoundSpec spec,
      int bank,
      Team team,
      Courier courier,
      Brief brief,
      Voters voters,
      Progress progress,
      long roomBytes) {
    this.spec = spec;
    this.bank = bank;
    this.team = team;
    this.courier = courier;
    this.brief = brief;
    this.voters = voters;
    this.roomBytes = roomBytes;
    this.progress = progress;
    this.places = new Places(team, brief.accounts());
  }

  /** The share, which an earlier attempt may have kept. Its alignment has begun. Collective. */
  BuiltShare build(Kept<BuiltShare> kept) {
    progress.stage("names");
    IntStream.range(0, spec.hub())
        .filter(peer -> peer != bank && team.rank() == 0)
        .forEach(peer -> brief.greetings().get(peer).send(courier, peer));
    BuiltShare built = kept.get(team, brief.cut(), this::buildAnew);
    if (alignment == null) {
      try (Cut cut = new Cut(false)) {
        cut.slice();
        cut.align(built.vertexOfPlace());
      }
    }
    return built;
  }

  private BuiltShare buildAnew() {
    try (Cut cut = new Cut(true)) {
      return BuiltShare.of(team, spec.hub(), places, cut, roomBytes);
    }
  }

  /** Each bank's, once the share is built. */
  List<Long> cuts() {
    return heard.stream().map(Greeting::cut).toList();
  }

  /** Waits for the peers. Collective, the first time. */
  AlignedShare aligned(BuiltShare built) {
    if (aligned == null) {
      progress.stage("align");
      aligned = AlignedShare.of(built.share(), Objects.requireNonNull(alignment).await());
      alignment = null;
    }
    return aligned;
  }

  @Override
  public void close() {
    if (alignment != null) alignment.close();
  }

  /** This rank's part of the cut. */
  private final class Cut implements ShareSource, AutoCloseable {
    private final List<ReadAhead> readings = new ArrayList<>();
    private final IntFunction<byte[]> pages = readAhead(places.pages(), voters::namePage);
    private final IntFunction<byte[]> mirrors = readAhead(places.readers(), voters::mirrors);
    private final IntFunction<byte[]> shards;
    private @Nullable SlicedAccounts accounts;

    Cut(boolean withPairs) {
      shards = withPairs ? readAhead(places.readers(), voters::shard) : voters::shard;
    }

    private IntFunction<byte[]> readAhead(Partition numbers, IntFunction<byte[]> read) {
      int first = numbers.first(team.rank());
      ReadAhead reading =
          new ReadAhead(
              numbers.count(team.rank()),
              i -> read.apply(first + i),
              roomBytes / ROOM_OVER_READ_BYTES);
      readings.add(reading);
      return number -> reading.take(number - first);
    }

    @Override
    public long round() {
      return spec.round();
    }

    @Override
    public Optional<KeptBlocks> keptBlocks() {
      return KeptBlocks.read(team, places, spec.round(), brief.blocks(), voters::file);
    }

    @Override
    public long[] hashes() {
      long[] hashes = places.fromIds(slice());
      progress.stage("build");
      return hashes;
    }

    /** Returns the badges by id. */
    private long[] slice() {
      heard = Greeting.receiveAll(courier, bank, brief.greetings());
      HashedPages read = HashedPages.read(places, bank, heard, pages);
      accounts = new SlicedAccounts(team, bank, places, heard, read);
      return read.badge();
    }

    @Override
    public EdgeList shard(int shard) {
      return Shards.decode(shards.apply(shard), spec.weights());
    }

    @Override
    public void numbered(int[] vertexOfPlace, long spareBytes) {

      align(vertexOfPlace);
      progress.stage("rows");
    }

    private void align(int[] vertexOfPlace) {
      Supplier<List<Slice>> slices =
          Objects.requireNonNull(accounts).toSlices(vertexOfPlace, mirrors);
      accounts = null;
      Aligner aligner = new Aligner(courier, bank, brief.greetings(), heard);
      alignment = new Aside<>("align", () -> Alignment.of(aligner, slices.get()));
    }

    @Override
    public void close() {
      readings.forEach(ReadAhead::close);
    }
  }
}
