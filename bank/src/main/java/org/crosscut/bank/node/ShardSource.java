package org.crosscut.bank.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Shards;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;

/** Reads a cut's shards from this node's ledger if it has them, and otherwise from any voter. */
final class ShardSource {
  private static final String METHOD = "bank.shard";
  private static final Duration FETCH_LIMIT = Duration.ofSeconds(60);

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long MOST_UNSENT_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private record Local(Ledger ledger, Consumer<Throwable> onDamage) {}

  private final Node node;
  private volatile @Nullable Local local;

  ShardSource(Node node) {
    this.node = node;
  }

  /** Makes this node one of the voters that shards come from. */
  void serve(Ledger ledger, Consumer<Throwable> onDamage) {
    Local here = new Local(ledger, onDamage);
    local = here;
    Rpc.Handler reader =
        (_, body) -> {
          ByteReader request = new ByteReader(body);
          return read(here, request.readVarLong(), request.readVarInt());
        };
    node.rpc().handle(METHOD, new Throttle(reader, MOST_UNSENT_BYTES, PATIENCE));
  }

  EdgeList pairs(RoundSpec spec, int shard) {
    Local here = local;
    byte[] bytes =
        here != null && here.ledger.heldRounds().contains(spec.round())
            ? read(here, spec.round(), shard)
            : fetch(spec.round(), shard);
    return Shards.decode(bytes, spec.weights());
  }

  private static byte[] read(Local here, long round, int shard) {
    try {
      return here.ledger.snapshot(round).shard(shard);
    } catch (FormatException e) {
      here.onDamage.accept(e);
      throw new Aborted("a segment is damaged, and is being copied again", e);
    }
  }

  private byte[] fetch(long round, int shard) {
    List<Member> voters = node.config().voters();
    byte[] request = new ByteWriter().writeVarLong(round).writeVarInt(shard).toArray();
    Aborted failure = new Aborted("no voter gave shard " + shard + " of round " + round);
    for (int tried = 0; tried < voters.size(); tried++) {
      String voter = voters.get((shard + tried) % voters.size()).name();
      try {
        return node.callUnlessDown(voter, METHOD, request, FETCH_LIMIT).join();
      } catch (CompletionException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }
}
