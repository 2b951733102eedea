package org.crosscut.bank.standing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.bank.round.build.Places;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Disk;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.Pin;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.Tail;
import org.slf4j.LoggerFactory;

/**
 * The districts that stand at one node. A voter prepares them in two <em>halves</em>, the even ones
 * and the odd, and a worker has a {@link Copy} of those that it needs. They are a cache: whatever
 * is missing, damaged or out of date makes a round read the ledger, which gives the same share.
 *
 * @param folder has nothing else, and may be deleted at any time
 */
public record Standing(Path folder, Supply supply) implements Shares.Folder {
  public static final int HALVES = 2;

  /** Where a round's halves and their tails come from. */
  public interface Supply {
    /**
     * Brings a half's files for some districts into the folder, unless they are there.
     *
     * @return empty if it has none, or no tail leads from it to the cut
     */
    Optional<Tail> open(Path folder, int half, IntPredicate districts);
  }

  /** At the voter that has prepared them, with {@link Snapshot#tailSince} of its cut. */
  public static Standing atVoter(Path folder, UnaryOperator<byte[]> tailSince) {
    return new Standing(
        folder,
        (_, half, _) ->
            head(folder, half)
                .map(head -> tailSince.apply(head.mark()))
                .filter(list -> list.length > 0)
                .map(list -> new Tail(list, Head.asideOf(Head.folderOf(folder, half)))));
  }

  /**
   * A half that stands.
   *
   * @param layout the {@linkplain Layout#name name} of the one that it is on
   * @param mark its {@link Pin#mark}
   * @param isWorn whether a new layout should be made, before a round has to
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Prepared(long layout, byte[] mark, boolean isWorn) {
    private static Prepared of(Head head) {
      return new Prepared(head.layout(), head.mark(), head.isWorn());
    }
  }

  /**
   * Prepares a half from a pin. Its earlier files stay until the new ones are whole.
   *
   * @param settled {@link Pin#settled}, with any weights
   * @param leaving none, or {@link Pin#leaving}
   * @return empty if the layout is of no use for it
   */
  public static Optional<Prepared> prepare(
      Path folder,
      Layout layout,
      int half,
      byte[] mark,
      LedgerSource settled,
      ShardSource... leaving)
      throws IOException {
    Path target = Head.folderOf(folder, half);
    Path draft = Disk.draftOf(target);
    Disk.deleteTree(draft);
    Files.createDirectories(draft);
    try {
      Head head = new Preparation(layout, half, settled, draft).run(mark);
      Tail.setAside(mark, Head.asideOf(draft), leaving);
      Disk.deleteTree(target);
      Files.move(draft, target);
      return Optional.of(Prepared.of(head));
    } catch (Places.Outgrown _) {
      return Optional.empty();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      Disk.deleteTree(draft);
    }
  }

  /** Reads one small file. */
  public static Optional<Prepared> describe(Path folder, int half) {
    return head(folder, half).map(Prepared::of);
  }

  /** Reads a half's files into the system's cache, for as long as that is wanted. */
  public static void warm(Path folder, int half, BooleanSupplier isWanted) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(Head.folderOf(folder, half))) {
      files = all.filter(Files::isRegularFile).toList();
    }
    ByteBuffer sink = ByteBuffer.allocateDirect(1 << 18);
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file)) {
        do {
          if (!isWanted.getAsBoolean()) return;
        } while (channel.read(sink.clear()) > 0);
      }
    }
  }

  /** Frees a half's space. */
  public static void drop(Path folder, int half) throws IOException {
    Disk.deleteTree(Head.folderOf(folder, half));
  }

  static Optional<Head> head(Path folder, int half) {
    try {
      return Optional.of(Head.read(Head.folderOf(folder, half)));
    } catch (UncheckedIOException | FormatException | UnsupportedFormat _) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<Shares.Part> fold(
      Team ranges, ShareSource cut, Layout layout, Pairs.Watcher watcher, Progress progress) {
    Tiles tiles = layout.tiles(ranges);
    int[] held =
        IntStream.range(0, layout.districts())
            .filter(tiles::hasDistrict)
            .map(district -> district % HALVES)
            .distinct()
            .toArray();
    List<Fold.Half> halves = new ArrayList<>();
    // A range with no tile must still learn the newcomers.
    for (int half : held.length > 0 ? held : new int[1]) {
      try {
        Tail tail =
            supply
                .open(folder, half, d -> d < tiles.districts() && tiles.hasDistrict(d))
                .orElse(null);
        Head head = head(folder, half).filter(h -> h.serves(half, layout, cut)).orElse(null);
        if (head == null) return readInstead("half " + half + " is not prepared for it");
        if (tail == null) return readInstead("the tail does not lead to its cut");
        halves.add(new Fold.Half(Head.folderOf(folder, half), head, tail));
      } catch (UncheckedIOException | FormatException | UnsupportedFormat e) {
        dropQuietly(half);
        return readInstead(e.toString());
      }
    }
    progress.stage("fold");
    Fold.Half first = halves.getFirst();
    try (Fold fold =
        new Fold(
            ranges, Head.layoutIn(first.folder(), first.head().stamp()).open(cut), cut.weights())) {
      return Optional.of(fold.run(halves, watcher));
    } catch (UncheckedIOException | FormatException | UnsupportedFormat e) {
      halves.forEach(half -> dropQuietly(half.head().half()));
      return readInstead(e.toString());
    }
  }

  @Override
  public void discard() {
    IntStream.range(0, HALVES).forEach(this::dropQuietly);
  }

  /** So that it is prepared again soon. */
  private void dropQuietly(int half) {
    try {
      drop(folder, half);
    } catch (IOException e) {
      LoggerFactory.getLogger(Standing.class)
          .info("cannot delete from {}: {}", folder, e.toString());
    }
  }

  private static Optional<Shares.Part> readInstead(String reason) {
    LoggerFactory.getLogger(Standing.class).info("this round reads the whole ledger: {}", reason);
    return Optional.empty();
  }
}
