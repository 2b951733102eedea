package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.crosscut.bank.standing.Offers;
import org.crosscut.base.Aborted;
import org.crosscut.base.Parallel;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Segments;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.net.rpc.BulkCall;
import org.crosscut.net.store.FileStore;
import org.crosscut.site.engine.Rank;
import org.crosscut.site.node.Node;

/**
 * A voter's answers to the ranks' {@link VoterCalls}. It copies stored bytes and stores files.
 *
 * <pre>
 * bank.read    round:varint kind:u8 number:varint Rest
 * Rest       = table:string parts:varint     for an excerpt
 *            | request:bytes                 for sums
 *            | mark:bytes                    for a tail
 *            | most:varint                   for heads
 *            | [1:u8]                        for names, if their file's place will do
 *            | file:string                   for a file; other kinds have none
 * bank.store   file                          replies with its content name
 * bank.offers  round:varint request:bytes    see {@link Offers}
 * </pre>
 */
final class VoterService {
  static final String READ = "bank.read";
  static final String STORE = "bank.store";

  static final String OFFERS = "bank.offers";

  static final int SUMS = 0;
  static final int NAMES = 1;
  static final int EXCERPT = 2;
  static final int FILE = 3;
  static final int HEADS = 4;
  static final int CUT_FILES = 5;
  static final int TAIL = 6;

  private static final Duration LOOK = Duration.ofMillis(20);
  private static final int LOOKS_FOR_A_CUT = 250;

  /** What a reply is taken to need while it is being made. */
  private static final long REPLY_BYTES = 4 << 20;

  /** All ranks store at once, and the log's next sync would wait behind all their bytes. */
  private static final int MOST_BYTES_BEING_STORED = 8 << 20;

  private final Semaphore storing = new Semaphore(MOST_BYTES_BEING_STORED, true);
  private final Semaphore cores = new Semaphore(Math.min(8, Parallel.threads()));
  private final Ledger ledger;
  private final FileStore files;
  private final LabelTables tables;

  VoterService(Ledger ledger, FileStore files, LabelTables tables) {
    this.ledger = ledger;
    this.files = files;
    this.tables = tables;
  }

  void serve(Node node) {
    node.rpc()
        .handleBulk(
            READ,
            (call, body) ->
                inTurn(call, () -> read(body, call.from().equals(node.config().name()))),
            node::tooSmall);
    Path standing = node.path(BankNode.STANDING_FOLDER);
    node.rpc()
        .handleBulk(
            OFFERS, (call, body) -> inTurn(call, () -> offer(standing, body)), node::tooSmall);
    node.rpc().handleBulk(STORE, (_, body) -> store(body), node::tooSmall);
  }

  private byte[] offer(Path standing, byte[] request) {
    ByteReader in = new ByteReader(request);
    long round = in.readVarLong();
    return Offers.answer(standing, in.readBytes(), mark -> awaitCut(round).tailSince(mark));
  }

  /** No other voter has this one's tail, and a worker may hear of the round before it does. */
  private Snapshot awaitCut(long round) {
    for (int look = 0; look < LOOKS_FOR_A_CUT && !ledger.heldRounds().contains(round); look++) {
      LockSupport.parkNanos(LOOK.toNanos());
    }
    return ledger.snapshot(round);
  }

  private byte[] inTurn(BulkCall call, Supplier<byte[]> answer) throws InterruptedException {
    // A call that tries again must not keep its room while it waits for a core.
    call.awaitReply(0);
    cores.acquire();
    try {
      call.awaitReply(REPLY_BYTES);
      return answer.get();
    } finally {
      cores.release();
    }
  }

  byte[] store(byte[] file) {
    int bytes = Math.min(file.length, MOST_BYTES_BEING_STORED);
    storing.acquireUninterruptibly(bytes);
    try {
      return files.put(file).getBytes(UTF_8);
    } finally {
      storing.release(bytes);
    }
  }

  /** For this node's own engine alone. Another voter's pin of the same number is another moment. */
  Rank.Voters ofPins() {
    return (_, _, request) -> read(request, true);
  }

  private byte[] read(byte[] request, boolean isOwnRank) {
    ByteReader in = new ByteReader(request);
    long round = in.readVarLong();
    int kind = in.readByte();
    int number = in.readVarInt();
    if (kind == FILE) {
      return files.read(in.readString());
    }
    if (kind == EXCERPT) {
      String name = in.readString();
      int parts = in.readVarInt();
      return tables.read(name, table -> table.excerpt(number, parts));
    }
    try {
      Snapshot snapshot = ledger.snapshot(round);
      return switch (kind) {
        case SUMS -> snapshot.answer(number, in.readBytes());
        case HEADS ->
            Segments.write(new ByteWriter(), snapshot.heads(number, in.readVarInt())).toArray();
        case CUT_FILES -> isOwnRank ? snapshot.files() : new byte[0];
        case TAIL -> isOwnRank ? snapshot.tailSince(in.readBytes()) : new byte[0];
        case NAMES ->
            isOwnRank && in.remaining() > 0
                ? snapshot.accounts().pageOrPlace(number)
                : snapshot.namePage(number);
        default -> throw new IllegalArgumentException("no read is of kind " + kind);
      };
    } catch (Unavailable e) {
      throw new Aborted("a segment is damaged, and is being copied again", e);
    }
  }
}
