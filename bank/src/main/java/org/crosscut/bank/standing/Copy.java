package org.crosscut.bank.standing;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.files.Disk;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.Pin;
import org.crosscut.ledger.Tail;
import org.crosscut.net.raft.VoterSet;
import org.jspecify.annotations.Nullable;

/**
 * Copies districts to a worker from the voter that has prepared them: between rounds its own, and
 * in a round whatever it still lacks. The tail is read from that voter. Every file has its
 * preparation's stamp, so a mixed or damaged copy only makes a round read the ledger.
 *
 * @param voters asks one for its {@link Offers}, or another if that one does not answer
 */
public record Copy(Voters voters) implements Standing.Supply {

  /** A site's voters, by their turns. */
  public interface Voters {
    byte[] ask(int turn, byte[] request);
  }

  /** {@code files} has their lengths. */
  private record Offer(int turn, Head head, long ageMillis, Map<String, Long> files) {}

  /** Between rounds, for one district. Returns false if no voter has it. */
  public boolean keepUp(Path folder, int district) throws IOException {
    int half = district % Standing.HALVES;
    Standing.drop(folder, Standing.HALVES - 1 - half);
    List<Offer> offers = offers(half);
    long youngest = offers.stream().mapToLong(Offer::ageMillis).min().orElse(0);
    // A voter that now leads prepares no more, and its tail only grows.
    Optional<Offer> offer =
        choose(folder, half, offers, its -> its.ageMillis <= youngest + Pin.HORIZON.toMillis() / 2);
    return offer.isPresent() && fetch(folder, offer.get(), its -> its == district, true);
  }

  @Override
  public Optional<Tail> open(Path folder, int half, IntPredicate districts) {
    Offer offer = choose(folder, half, offers(half), its -> tailList(its).length > 0).orElse(null);
    if (offer == null) return Optional.empty();
    try {
      var _ = fetch(folder, offer, districts, false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Optional.of(
        new Tail(
            tailList(offer),
            Head.asideOf(Head.folderOf(folder, half)),
            number -> ask(offer, ofTail(offer, Offers.TAIL_FILE).writeVarInt(number))));
  }

  private byte[] tailList(Offer offer) {
    return ask(offer, ofTail(offer, Offers.TAIL));
  }

  private static ByteWriter ofTail(Offer offer, int kind) {
    return request(offer.head.half(), kind).writeBytes(offer.head.mark());
  }

  private static ByteWriter request(int half, int kind) {
    return new ByteWriter().writeVarInt(half).writeByte(kind);
  }

  private byte[] ask(Offer offer, ByteWriter request) {
    return voters.ask(offer.turn, request.toArray());
  }

  /**
   * The preparation that is here already comes first. Else the halves come from different voters.
   */
  private static Optional<Offer> choose(
      Path folder, int half, List<Offer> offers, Predicate<Offer> serves) {
    Optional<Long> here = Standing.head(folder, half).map(Head::stamp);
    List<Offer> inTurn = new ArrayList<>(offers);
    Collections.rotate(inTurn, -half);
    inTurn.sort(Comparator.comparing(offer -> !here.equals(Optional.of(offer.head.stamp()))));
    return inTurn.stream().filter(serves).findFirst();
  }

  private List<Offer> offers(int half) {
    Map<Long, Offer> byStamp = new LinkedHashMap<>();
    for (int turn = 0; turn < VoterSet.MOST_VOTERS; turn++) {
      Offer offer = offer(turn, half);
      if (offer != null) byStamp.putIfAbsent(offer.head.stamp(), offer);
    }
    return List.copyOf(byStamp.values());
  }

  private @Nullable Offer offer(int turn, int half) {
    ByteReader in = new ByteReader(voters.ask(turn, request(half, Offers.LIST).toArray()));
    if (in.remaining() == 0) return null;
    Offer offer =
        new Offer(turn, Head.decode(in.readBytes()), in.readVarLong(), new LinkedHashMap<>());
    while (in.remaining() > 0) offer.files.put(in.readString(), in.readVarLong());
    offer.files.keySet().removeIf(Offers.NAME.asMatchPredicate().negate());
    return offer;
  }

  /** Returns whether the layout has any of the districts. */
  private boolean fetch(Path standing, Offer offer, IntPredicate districts, boolean dropsOthers)
      throws IOException {
    Head head = offer.head;
    Path folder = Head.folderOf(standing, head.half());
    if (Standing.head(standing, head.half()).filter(h -> h.stamp() == head.stamp()).isEmpty()) {
      Disk.deleteTree(folder);
      Files.createDirectories(Head.asideOf(folder));
      head.write(folder);
    }
    fetch(folder, offer, Head.layoutFile(0));
    Tiles tiles = Head.layoutIn(folder, head.stamp()).tiles(Team.SOLO);
    for (int tile = 0; tile < tiles.count(); tile++) {
      if (districts.test(tiles.districtOf(tile))) continue;
      offer.files.remove(TileFile.name(tile));
      if (dropsOthers) Files.deleteIfExists(folder.resolve(TileFile.name(tile)));
    }
    List<String> missing =
        offer.files.keySet().stream()
            .filter(name -> Files.notExists(folder.resolve(name)))
            .toList();
    long bytes = missing.stream().mapToLong(offer.files::get).sum();
    if (folder.toFile().getUsableSpace() - bytes < 2 * Disk.FLOOR_BYTES) {
      throw new IOException("the disk has no room for %d MB more".formatted(bytes >> 20));
    }
    var _ = Parallel.mapWithWaits(missing.size(), i -> fetch(folder, offer, missing.get(i)));
    return IntStream.range(0, tiles.districts()).anyMatch(districts);
  }

  /** A file has its name only once it is whole. The node and its engine may both be at it. */
  private Path fetch(Path folder, Offer offer, String name) {
    Path file = folder.resolve(name);
    if (Files.exists(file)) return file;
    Path draft = folder.resolve(name + "." + ProcessHandle.current().pid());
    long length = Objects.requireNonNullElse(offer.files.get(name), 0L);
    try {
      try (OutputStream out = Files.newOutputStream(draft)) {
        for (long offset = 0; offset < length; ) {
          byte[] piece =
              ask(
                  offer,
                  request(offer.head.half(), Offers.PIECE).writeString(name).writeVarLong(offset));
          if (piece.length == 0) throw new IOException("the voter no longer has " + name);
          out.write(piece);
          offset += piece.length;
        }
        return Files.move(draft, file, ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
