package org.crosscut.bank.groups;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.LabelTable;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.groups.Lots;
import org.crosscut.protocol.groups.Preface;

/**
 * An engine's order to turn the hub's pages into {@link GroupPart}s. It needs ten bytes of heap an
 * account.
 *
 * <pre>
 * Order  = 'G' JSON
 * RowMap = Envelope("crosscut.rows", 1, rows:ints)     by place in a part of the label table
 * </pre>
 *
 * @param table the name of the label table
 * @param paths by name, where this voter has each stored file
 * @param folder has the {@link Haul}, and gets the parts
 */
public record Filing(String table, List<String> rowMaps, Map<String, String> paths, String folder) {
  private static final byte TAG = 'G';
  private static final String ROW_MAP = "crosscut.rows";

  public static byte[] rowMap(int[] rows) {
    return Envelope.seal(ROW_MAP, 1, new ByteWriter().writeInts(rows).toArray());
  }

  byte[] encode() {
    return Packed.join(new byte[] {TAG}, Json.write(this));
  }

  public static boolean takes(byte[] order) {
    return order[0] == TAG;
  }

  public static byte[] run(byte[] order) {
    Filing filing = Json.read(Arrays.copyOfRange(order, 1, order.length), Filing.class);
    // The other cores are left to the log.
    Parallel.withAtMost(Math.ceilDiv(Parallel.threads(), 2), filing::write);
    return new byte[0];
  }

  Path fileOf(int part) {
    return Path.of(folder, "groups-" + part);
  }

  private Path pathOf(String name) {
    return Path.of(Objects.requireNonNull(paths.get(name), name));
  }

  private static byte[] read(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int[] rows(int part) {
    return Envelope.read(ROW_MAP, 1, read(pathOf(rowMaps.get(part)))).readInts();
  }

  private void write() {
    Preface preface = Preface.decode(read(Haul.fileOf(Path.of(folder), 0)));
    try (Arena arena = Arena.ofShared()) {
      LabelTable labels = LabelTable.open(table, this::pathOf, arena);
      int[] byRow = new int[labels.size()];
      List<int[]> bucketSizes =
          Parallel.map(rowMaps.size(), part -> noteSections(labels, part, preface.lots(), byRow));
      byte[] glimpse = preface.assign(byRow, lot -> read(Haul.fileOf(Path.of(folder), 1 + lot)));
      Parallel.forEach(
          rowMaps.size(),
          part -> {
            try {
              Files.write(
                  fileOf(part),
                  GroupPart.encode(
                      bucketSizes.get(part), Tables.select(byRow, rows(part)), glimpse));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
  }

  /** Returns the sizes of the part's buckets. */
  private int[] noteSections(LabelTable labels, int part, Lots lots, int[] byRow) {
    int[] rows = rows(part);
    int[] sizes = new int[labels.buckets() / rowMaps.size()];
    for (int bucket = 0, place = 0; bucket < sizes.length; bucket++) {
      int[] clusters = labels.clustersIn(part * sizes.length + bucket);
      sizes[bucket] = clusters.length;
      for (int cluster : clusters) byRow[rows[place++]] = lots.sectionOf(cluster);
    }
    return sizes;
  }
}
