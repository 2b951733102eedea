package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Segments;
import org.crosscut.ledger.CutFiles;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;
import org.crosscut.site.engine.Rank;

/**
 * One rank's calls to the {@link VoterService}. At a voter it reads the sums from {@link CutFiles}
 * instead.
 */
final class VoterCalls implements Voters, AutoCloseable {
  private final Rank.Voters voters;
  private final long round;
  private final CutFiles sums;

  VoterCalls(Rank.Voters voters, long round) {
    this.voters = voters;
    this.round = round;
    this.sums = new CutFiles(read(0, request(VoterService.CUT_FILES, 0)), new CalledSums());
  }

  private final class CalledSums implements ShardSource {
    @Override
    public byte[] answer(int shard, byte[] request) {
      return read(shard, request(VoterService.SUMS, shard).writeBytes(request));
    }

    @Override
    public List<byte[]> heads(int first, int most) {
      ByteWriter request = request(VoterService.HEADS, first).writeVarInt(most);
      return Segments.read(new ByteReader(read(first % Snapshot.SHARDS, request)));
    }
  }

  @Override
  public byte[] answer(int shard, byte[] request) {
    return sums.answer(shard, request);
  }

  @Override
  public byte[] piece(int shard, byte[] request) {
    return sums.piece(shard, request);
  }

  @Override
  public List<byte[]> heads(int first, int most) {
    return sums.heads(first, most);
  }

  @Override
  public byte[] tailSince(byte[] mark) {
    return read(0, request(VoterService.TAIL, 0).writeBytes(mark));
  }

  /** A worker's call for a voter's standing files. */
  byte[] askOffers(int turn, byte[] request) {
    return voters.ask(turn, VoterService.OFFERS, ofOffers(round, request));
  }

  static byte[] ofOffers(long round, byte[] request) {
    return new ByteWriter().writeVarLong(round).writeBytes(request).toArray();
  }

  @Override
  public byte[] namePage(int page) {
    return NamePage.fetch(read(page, request(VoterService.NAMES, page).writeBoolean(true)))
        .orElseGet(() -> read(page, request(VoterService.NAMES, page)));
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
    return new String(voters.ask(part, VoterService.STORE, file), UTF_8);
  }

  @Override
  public void close() {
    sums.close();
  }

  private ByteWriter request(int kind, int number) {
    return new ByteWriter().writeVarLong(round).writeByte(kind).writeVarInt(number);
  }

  private byte[] read(int turn, ByteWriter request) {
    return voters.ask(turn, VoterService.READ, request.toArray());
  }
}
