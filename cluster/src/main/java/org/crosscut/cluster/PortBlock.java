package org.crosscut.cluster;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * A claim on consecutive loopback ports, held while a cluster's processes start.
 *
 * <p>The ports lie below the ephemeral range, so no outgoing connection takes one while its node is
 * down. They come in aligned blocks, and the claim is a socket on a block's first port, which the
 * kernel grants to one process and takes back when it dies. The link process listens on the second,
 * so it keeps the block taken afterwards, however many nodes are stopped. Large clusters have
 * larger blocks, in a range of their own, since their last nodes start minutes after the claim.
 */
final class PortBlock implements AutoCloseable {
  private static final int FIRST_PORT = 10_240;
  private static final int END_PORT = 32_768;
  private static final int BLOCK_PORTS = 128;
  private static final int FIRST_LARGE_PORT = 24_576;
  private static final int LARGE_BLOCK_PORTS = 1024;
  private static final int RESERVED_PORTS = 2;
  private static final Duration RELEASE_PATIENCE = Duration.ofSeconds(2);

  /**
   * Names a file through which many clusters take the blocks in turn. None then gets the block of
   * one that is down for a moment. It is unset because the file outlives them, and a cluster that
   * finds its ports taken moves. {@code bin/check} sets it, as its clusters stop and start by the
   * hundred (journal/tests-in-lanes.md).
   */
  private static final String TURNS_VARIABLE = "CROSSCUT_PORT_TURNS";

  private final ServerSocket claim;

  private PortBlock(ServerSocket claim) {
    this.claim = claim;
  }

  /** Claims any free block. Beginning at random rarely takes that of a cluster that is down. */
  static PortBlock claimAny(int nodes) {
    boolean large = size(nodes) > BLOCK_PORTS;
    int first = large ? FIRST_LARGE_PORT : FIRST_PORT;
    int end = large ? END_PORT : FIRST_LARGE_PORT;
    int blockPorts = large ? LARGE_BLOCK_PORTS : BLOCK_PORTS;
    int blocks = Math.floorDiv(end - first - size(nodes), blockPorts) + 1;
    int start = ThreadLocalRandom.current().nextInt(Math.max(1, blocks));
    for (int step = 0; step < blocks; step++) {
      int place = Math.floorMod(nextTurn().orElse(start + step), blocks);
      Optional<PortBlock> block = claim(first + place * blockPorts, nodes);
      if (block.isPresent()) {
        return block.get();
      }
    }
    throw new Failure(
        "no %d consecutive ports are free from %d to %d.".formatted(size(nodes), first, end - 1));
  }

  /** The file's length counts the turns. Two that get the same still cannot share a claim. */
  private static OptionalLong nextTurn() {
    String file = System.getenv(TURNS_VARIABLE);
    if (file == null) return OptionalLong.empty();
    try {
      return OptionalLong.of(Files.size(Files.write(Path.of(file), new byte[1], CREATE, APPEND)));
    } catch (IOException e) {
      throw new Failure("cannot write to " + file + ", which " + TURNS_VARIABLE + " names.", e);
    }
  }

  /** Claims the same block again, or any other if some program has taken part of it. */
  static PortBlock reclaim(int base, int nodes) {
    // The sockets of processes that were just killed take a moment to close.
    Tasks.await(
        RELEASE_PATIENCE,
        () -> IntStream.range(base, base + size(nodes)).allMatch(PortBlock::isFree));
    return claim(base, nodes).orElseGet(() -> claimAny(nodes));
  }

  private static Optional<PortBlock> claim(int base, int nodes) {
    ServerSocket claim = bind(base);
    if (claim == null) {
      return Optional.empty();
    }
    PortBlock block = new PortBlock(claim);
    if (IntStream.range(base + 1, base + size(nodes)).allMatch(PortBlock::isFree)) {
      return Optional.of(block);
    }
    block.close();
    return Optional.empty();
  }

  static int linkPort(int base) {
    return base + 1;
  }

  static int firstNodePort(int base) {
    return base + RESERVED_PORTS;
  }

  /** Whether a node whose ports begin there could have them all. */
  static boolean isFreeFrom(int firstPort) {
    return IntStream.range(firstPort, firstPort + Topology.PORTS_A_NODE)
        .allMatch(PortBlock::isFree);
  }

  static boolean isFree(int port) {
    try (ServerSocket socket = bind(port)) {
      return socket != null;
    } catch (IOException e) {
      return false;
    }
  }

  int base() {
    return claim.getLocalPort();
  }

  private static int size(int nodes) {
    return RESERVED_PORTS + nodes * Topology.PORTS_A_NODE;
  }

  private static @Nullable ServerSocket bind(int port) {
    try {
      return new ServerSocket(port, 1, InetAddress.getByName(Topology.LOOPBACK));
    } catch (IOException taken) {
      return null;
    }
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
