package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.crosscut.bank.round.Voters;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.site.engine.Rank;

/** One rank's calls to the {@link VoterService}. */
record VoterCalls(Rank.Voters voters, long round) implements Voters {
  @Override
  public byte[] answer(int shard, byte[] request) {
    return read(shard, request(VoterService.SUMS, shard).writeBytes(request));
  }

  @Override
  public byte[] namePage(int page) {
    return read(page, request(VoterService.NAMES, page));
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

  private ByteWriter request(int kind, int number) {
    return new ByteWriter().writeVarLong(round).writeByte(kind).writeVarInt(number);
  }

  private byte[] read(int turn, ByteWriter request) {
    return voters.ask(turn, VoterService.READ, request.toArray());
  }
}
