package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.Refusal;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Relay;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadFlow;
import org.jspecify.annotations.Nullable;

/**
 * Brings one attempt's uploads to the ranks that read them. Rank 0 passes each part on as it
 * arrives, unopened and uncopied, so no bank waits for a slower one and nothing piles up there.
 *
 * <p>A part goes to a rank as two messages, its label and then itself. An empty label is the end.
 *
 * <pre>
 * Label = bank:varint number:varint index:bytes      the index is empty if the rank has it
 * </pre>
 */
final class Delivery {
  private static final byte[] NOTHING = new byte[0];

  /** One part of an upload, still sealed. */
  @SuppressWarnings("ArrayRecordComponent")
  record Part(Upload upload, int number, byte[] bytes) {
    int bank() {
      return upload.stamp().bank();
    }
  }

  private final RoundSpec spec;
  private final Team team;
  private final @Nullable Courier courier;
  private final Tiling tiling;
  private final Consumer<Layout> admit;
  private final byte[][] indexes;
  private final AtomicInteger indexesMissing;
  private @Nullable Layout layout;

  /**
   * Rank 0 calls {@code admit} when it has the last index, and before any large upload may come.
   */
  Delivery(
      RoundSpec spec, Team team, @Nullable Courier courier, Tiling tiling, Consumer<Layout> admit) {
    this.spec = spec;
    this.team = team;
    this.courier = courier;
    this.tiling = tiling;
    this.admit = admit;
    this.indexes = new byte[spec.hub()][];
    this.indexesMissing = new AtomicInteger(spec.hub());
  }

  /** Waits for all the indexes, the first time. Collective. */
  Layout layout() {
    if (layout == null) {
      Relay.checkAtRankZero(team, () -> IntStream.range(0, spec.hub()).forEach(this::upload));
      List<byte[]> all = team.rank() == 0 ? Arrays.asList(indexes) : List.of();
      layout = Layout.of(spec.round(), Relay.broadcast(team, all));
    }
    return layout;
  }

  /**
   * Gives {@code reader} each part that this rank reads, from several threads. Collective.
   *
   * @return at rank 0 of an audited round, all parts in no fixed order; otherwise none
   */
  List<Part> deliver(Consumer<Part> reader) {
    Consumer<List<Part>> read =
        parts -> Parallel.forEach(parts.size(), i -> reader.accept(parts.get(i)));
    List<Part> audit = new ArrayList<>();
    if (team.rank() > 0) {
      Feed.drain(List.of(this::receiveFromRankZero), read);
    }
    Relay.checkAtRankZero(team, () -> lead(read, audit));
    return audit;
  }

  private void lead(Consumer<List<Part>> read, List<Part> audit) {
    boolean[][] hasIndex = new boolean[team.size()][spec.hub()];
    List<Feed.Source<Part>> banks =
        IntStream.range(0, spec.hub())
            .<Feed.Source<Part>>mapToObj(bank -> sink -> receiveFromBank(bank, sink))
            .toList();
    try {
      Feed.drain(
          banks,
          parts -> {
            audit.addAll(spec.audit() ? parts : List.of());
            read.accept(passOn(parts, hasIndex));
          });
    } catch (Refusal refusal) {
      // Only then: after any other failure, a rank may be waiting for a part and not a label.
      sendEnd();
      throw refusal;
    }
    sendEnd();
  }

  private void sendEnd() {
    IntStream.range(1, team.size()).forEach(rank -> team.send(rank, NOTHING));
  }

  /** Writes to several ranks at once, to use all of the gateway's cores. Returns rank 0's own. */
  private List<Part> passOn(List<Part> parts, boolean[][] hasIndex) {
    SortedMap<Integer, List<Part>> byRank = new TreeMap<>();
    for (Part part : parts) {
      for (int rank : tiling.readers(part.upload, part.number)) {
        byRank.computeIfAbsent(rank, _ -> new ArrayList<>()).add(part);
      }
    }
    List<Map.Entry<Integer, List<Part>>> others = List.copyOf(byRank.tailMap(1).entrySet());
    Parallel.forEach(
        others.size(),
        i -> {
          int rank = others.get(i).getKey();
          others.get(i).getValue().forEach(part -> send(rank, part, hasIndex[rank]));
        });
    return byRank.getOrDefault(0, List.of());
  }

  private void send(int rank, Part part, boolean[] hasIndex) {
    int bank = part.bank();
    ByteWriter label = new ByteWriter().writeVarInt(bank).writeVarInt(part.number);
    team.send(rank, label.writeBytes(hasIndex[bank] ? NOTHING : indexes[bank]).toArray());
    team.send(rank, part.bytes);
    hasIndex[bank] = true;
  }

  private void receiveFromRankZero(Consumer<Part> sink) {
    Upload[] uploads = new Upload[spec.hub()];
    for (byte[] label = team.receive(0); label.length > 0; label = team.receive(0)) {
      ByteReader in = new ByteReader(label);
      int bank = in.readVarInt();
      int number = in.readVarInt();
      if (uploads[bank] == null) {
        uploads[bank] = Upload.open(in.readBytes(), spec.round(), bank);
      }
      sink.accept(new Part(uploads[bank], number, team.receive(0)));
    }
  }

  private void receiveFromBank(int bank, Consumer<Part> sink) {
    Upload upload = upload(bank);
    for (int number = 0; number < upload.parts(); number++) {
      sink.accept(new Part(upload, number, courier().receive(bank, upload.partTopic(number))));
    }
  }

  /** At rank 0, from one thread for each bank at a time. */
  private Upload upload(int bank) {
    if (indexes[bank] == null) {
      indexes[bank] = courier().receive(bank, Upload.TOPIC);
      if (indexesMissing.decrementAndGet() == 0) {
        admitAll();
      }
    }
    Upload upload = Upload.open(indexes[bank], spec.round(), bank);
    if (upload.header().vertices() != tiling.banks().count(bank)) {
      throw new FormatException(
          "bank %d announced %d rows, but uploaded %d"
              .formatted(bank, tiling.banks().count(bank), upload.header().vertices()));
    }
    return upload;
  }

  private void admitAll() {
    Layout all = Layout.of(spec.round(), Arrays.asList(indexes));
    admit.accept(all);
    all.uploads().forEach(upload -> UploadFlow.admit(spec, courier(), upload));
  }

  private Courier courier() {
    return Objects.requireNonNull(courier);
  }
}
