package org.crosscut.net.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.rpc.BulkCall;
import org.crosscut.net.rpc.Rpc;

/**
 * Copies files between nodes by {@link ContentName}, in pieces, so that neither end holds a file in
 * memory and a broken copy resumes where it stopped. Version 1:
 *
 * <pre>
 * SERVICE.piece   Envelope("piece") of name:string offset:varlong  →  up to 2 MiB; fewer at the end
 * SERVICE.doubt   the name, in UTF-8  →  nothing; the source checks its own file
 * </pre>
 */
public final class FileCopy {
  public static final int PIECE_BYTES = 2 << 20;
  private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(5);

  /** From each peer, so that one which is paused holds up no other's. */
  private static final int PIECES_AT_ONCE =
      Math.clamp(BulkCall.MOST_BYTES / 2 / PIECE_BYTES, 1, 64);

  /** Finds the file that a peer asks for. */
  public interface Source {
    Path find(String peer, String name) throws IOException;
  }

  private final Rpc rpc;
  private final String service;
  private final Map<String, Semaphore> piecesByPeer = new ConcurrentHashMap<>();

  /**
   * Starts to serve. {@code onDamage} hears of each served file that turns out to be damaged or
   * gone.
   */
  public FileCopy(Rpc rpc, String service, Source source, Consumer<Path> onDamage) {
    this.rpc = rpc;
    this.service = service;
    rpc.handleBulk(
        service + ".piece",
        (call, body) -> {
          ByteReader request = Envelope.read("piece", 1, body);
          String name = ContentName.check(request.readString());
          Path file = source.find(call.from(), name);
          call.awaitReply(PIECE_BYTES);
          try {
            return readPiece(file, request.readVarLong());
          } catch (IOException e) {
            if (!ContentName.matches(file, name)) onDamage.accept(file);
            throw e;
          }
        },
        cause -> new Unavailable(String.valueOf(cause.getMessage())));
    rpc.handle(
        service + ".doubt",
        (peer, body) -> {
          String name = ContentName.check(new String(body, UTF_8));
          Path file = source.find(peer, name);
          if (!ContentName.matches(file, name)) onDamage.accept(file);
          return new byte[0];
        });
  }

  /**
   * Copies a peer's file to {@code target}, which appears only once verified and durable. Until
   * then the bytes are in a sibling that ends in {@code .part}.
   */
  public void fetch(String peer, String name, Path target, BooleanSupplier cancelled)
      throws IOException {
    Path partial = partial(target);
    try (RandomAccessFile out = new RandomAccessFile(partial.toFile(), "rw")) {
      out.seek(out.length());
      for (int length = PIECE_BYTES; length == PIECE_BYTES; ) {
        if (cancelled.getAsBoolean()) throw new IOException("the copy was cancelled");
        length = copyPiece(peer, name, out);
      }
    } catch (CompletionException e) {
      throw new IOException("cannot copy from " + peer + ": " + e.getMessage(), e);
    }
    if (!ContentName.matches(partial, name)) {
      Files.delete(partial);
      var _ = rpc.call(peer, service + ".doubt", name.getBytes(UTF_8), PIECE_TIMEOUT);
      throw new IOException("the copy of " + name + " from " + peer + " is damaged");
    }
    // No fetch may go on from bytes whose sync has failed, even if this process dies right then.
    Disk.publish(Files.move(partial, Disk.draftOf(target), StandardCopyOption.ATOMIC_MOVE), target);
  }

  /** Where a copy grows. A fetch goes on from whatever is there. */
  public static Path partial(Path target) {
    return target.resolveSibling(target.getFileName() + ".part");
  }

  private int copyPiece(String peer, String name, RandomAccessFile out) throws IOException {
    Semaphore room = piecesByPeer.computeIfAbsent(peer, _ -> new Semaphore(PIECES_AT_ONCE, true));
    room.acquireUninterruptibly();
    try {
      byte[] piece = requestPiece(peer, name, out.getFilePointer()).join();
      out.write(piece);
      return piece.length;
    } finally {
      room.release();
    }
  }

  private CompletableFuture<byte[]> requestPiece(String peer, String name, long offset) {
    byte[] request = new ByteWriter().writeString(name).writeVarLong(offset).toArray();
    return rpc.call(peer, service + ".piece", Envelope.seal("piece", 1, request), PIECE_TIMEOUT);
  }

  private static byte[] readPiece(Path file, long offset) throws IOException {
    try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
      byte[] piece = new byte[Math.clamp(in.length() - offset, 0, PIECE_BYTES)];
      in.seek(offset);
      in.readFully(piece);
      return piece;
    }
  }
}
