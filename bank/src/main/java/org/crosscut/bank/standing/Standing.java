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
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.Pin;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.Tail;
import org.slf4j.LoggerFactory;

/**
 * The districts that one voter has prepared. They are a cache: whatever is missing, damaged or out
 * of date makes a round read the ledger, which gives the same share.
 *
 * @param folder has nothing else, and may be deleted at any time
 * @param tailSince {@link Snapshot#tailSince} of the cut, at that voter
 */
public record Standing(Path folder, UnaryOperator<byte[]> tailSince) implements Shares.Folder {
  /**
   * A district that stands.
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
   * Prepares a district from a pin. Its earlier files stay until the new ones are whole.
   *
   * @param settled {@link Pin#settled}, with any weights
   * @param leaving none, or {@link Pin#leaving}
   * @return empty if the layout is of no use for it
   */
  public static Optional<Prepared> prepare(
      Path folder,
      Layout layout,
      int district,
      byte[] mark,
      LedgerSource settled,
      ShardSource... leaving)
      throws IOException {
    Path target = Head.folderOf(folder, district);
    Path draft = Disk.draftOf(target);
    Disk.deleteTree(draft);
    Files.createDirectories(draft);
    try {
      Head head = new Preparation(layout, district, settled, draft).run(mark);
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
  public static Optional<Prepared> describe(Path folder, int district) {
    return head(folder, district).map(Prepared::of);
  }

  /** Reads a district's files into the system's cache, for as long as that is wanted. */
  public static void warm(Path folder, int district, BooleanSupplier isWanted) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(Head.folderOf(folder, district))) {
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

  /** Frees a district's space. */
  public static void drop(Path folder, int district) throws IOException {
    Disk.deleteTree(Head.folderOf(folder, district));
  }

  private static Optional<Head> head(Path folder, int district) {
    try {
      return Optional.of(Head.read(Head.folderOf(folder, district)));
    } catch (UncheckedIOException | FormatException | UnsupportedFormat _) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<Shares.Part> fold(
      Team ranges, ShareSource cut, Layout layout, Progress progress) {
    Tiles tiles = layout.tiles(ranges);
    int[] held = IntStream.range(0, layout.districts()).filter(tiles::hasDistrict).toArray();
    List<Fold.District> districts = new ArrayList<>();
    // A range with no tile must still learn the newcomers.
    for (int district : held.length > 0 ? held : new int[1]) {
      Head head = head(folder, district).filter(h -> h.serves(district, layout, cut)).orElse(null);
      if (head == null) return readInstead("district " + district + " is not prepared for it");
      try {
        byte[] list = tailSince.apply(head.mark());
        if (list.length == 0) return readInstead("the tail does not lead to its cut");
        Path files = Head.folderOf(folder, district);
        districts.add(new Fold.District(files, head, new Tail(list, Head.asideOf(files))));
      } catch (UncheckedIOException | FormatException | UnsupportedFormat e) {
        dropQuietly(district);
        return readInstead(e.toString());
      }
    }
    progress.stage("fold");
    Fold.District first = districts.getFirst();
    try (Fold fold =
        new Fold(
            ranges, Head.layoutIn(first.folder(), first.head().stamp()).open(cut), cut.weights())) {
      return Optional.of(fold.run(districts));
    } catch (UncheckedIOException | FormatException | UnsupportedFormat e) {
      districts.forEach(district -> dropQuietly(district.head().district()));
      return readInstead(e.toString());
    }
  }

  /** So that it is prepared again soon. */
  private void dropQuietly(int district) {
    try {
      drop(folder, district);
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
