package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Segments;
import org.crosscut.ledger.ShardCopy;
import org.crosscut.ledger.Snapshot;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;

/**
 * One rank's calls to the {@link VoterService}. They are spread over the voters, and each is tried
 * at all of them in turn.
 *
 * @param local this node's own service, if it is a voter, which is used without a call
 * @param copy what this node holds of the ledger, if it is no voter
 */
record VoterCalls(Node node, long round, @Nullable VoterService local, LedgerCopy copy)
    implements Voters {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @Override
  public byte[] shard(int shard) {
    return local == null ? fromCopy(shard) : read(shard, request(VoterService.SHARD, shard));
  }

  @Override
  public byte[] mirrors(int shard) {
    return local == null
        ? fromCopy(Snapshot.SHARDS + shard)
        : read(shard, request(VoterService.MIRRORS, shard));
  }

  @Override
  public byte[] outside(int shard) {
    return read(shard, request(VoterService.OUTSIDE, shard));
  }

  @Override
  public void spare(long bytes) {
    if (local == null) copy.limit(bytes);
  }

  /** Takes one turn of {@link LedgerCopy#follow}. Another voter's segments would all be new. */
  void follow() {
    copy.follow(held -> {
      String voter = votersFrom(held.partition()).getFirst();
      if (node.routes().avoids(voter)) throw new Aborted(voter + " is avoided");
      byte[] request = news(VoterService.NEWS, held).toArray();
      return node.routes().callAny(List.of(voter), VoterService.READ, request, LIMIT);
    });
  }

  @Override
  public byte[] namePage(int page) {
    return read(page, request(VoterService.NAMES, page));
  }

  @Override
  public int[] numbers(int bank, List<byte[]> names) {
    ByteWriter request = Segments.write(request(VoterService.NUMBERS, bank), names);
    return new ByteReader(read(names.size(), request)).readInts();
  }

  @Override
  public byte[] holders(int[] accounts) {
    return read(accounts.length, request(VoterService.HOLDERS, 0).writeInts(accounts));
  }

  @Override
  public byte[] excerpt(String table, int part, int parts) {
    return read(part, request(VoterService.EXCERPT, part).writeString(table).writeVarInt(parts));
  }

  @Override
  public byte[] file(String name) {
    return read(name.charAt(0), request(VoterService.FILE, 0).writeString(name));
  }

  @Override
  public String store(int part, byte[] file) {
    return new String(
        local == null ? call(part, VoterService.STORE, file) : local.store(file), UTF_8);
  }

  private byte[] fromCopy(int partition) {
    return copy.read(
        round, partition, held -> read(partition, news(VoterService.NEWS_OF_CUT, held)));
  }

  private ByteWriter news(int kind, ShardCopy held) {
    return request(kind, held.partition()).writeLongs(held.segments());
  }

  private ByteWriter request(int kind, int number) {
    return new ByteWriter().writeVarLong(round).writeByte(kind).writeVarInt(number);
  }

  private byte[] read(int turn, ByteWriter request) {
    return local != null && local.hasCut(round)
        ? local.read(request.toArray())
        : call(turn, VoterService.READ, request.toArray());
  }

  private byte[] call(int turn, String method, byte[] body) {
    return node.routes().callAny(votersFrom(turn), method, body, LIMIT);
  }

  private List<String> votersFrom(int turn) {
    List<String> voters =
        new ArrayList<>(node.config().voters().stream().map(NodeConfig.Member::name).toList());
    Collections.rotate(voters, -turn);
    return voters;
  }
}
