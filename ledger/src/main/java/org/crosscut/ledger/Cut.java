package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.PairStore;

/**
 * A snapshot whose pairs the store has pinned under its round's number. In a checkpoint:
 *
 * <pre>
 * Cut = round:varint position:varint windowStart:varint transfers:varint amount:Decimal
 *       totals:List accounts:varint
 * </pre>
 */
final class Cut implements Snapshot {
  /** What a cut says about itself. */
  record Header(
      long round,
      long position,
      long windowStart,
      long transfers,
      BigDecimal amount,
      List<PeerTotals> totals) {}

  private final Header header;
  private final Accounts accounts;
  private final PairStore pairs;
  private long pairsEstimate = -1;

  Cut(Header header, Accounts accounts, PairStore pairs) {
    this.header = header;
    this.accounts = accounts;
    this.pairs = pairs;
  }

  static Cut read(ByteReader in, LongFunction<Spellings> namesAt, PairStore pairs) {
    Header header =
        new Header(
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            Decimal.readValue(in),
            PeerTotals.read(in));
    return new Cut(header, new Accounts(namesAt.apply(header.position()), in.readVarInt()), pairs);
  }

  void write(ByteWriter out) {
    out.writeVarLong(round()).writeVarLong(position()).writeVarLong(windowStart());
    Decimal.writeValue(out.writeVarLong(transfers()), amount());
    PeerTotals.write(totals(), out);
    out.writeVarInt(accounts.size());
  }

  long round() {
    return header.round();
  }

  @Override
  public long position() {
    return header.position();
  }

  @Override
  public long windowStart() {
    return header.windowStart();
  }

  @Override
  public long transfers() {
    return header.transfers();
  }

  @Override
  public BigDecimal amount() {
    return header.amount();
  }

  @Override
  public List<PeerTotals> totals() {
    return header.totals();
  }

  @Override
  public Accounts accounts() {
    return accounts;
  }

  @Override
  public synchronized long pairs() {
    if (pairsEstimate < 0) {
      pairsEstimate = Math.min(transfers(), Shards.estimatePairs(pairs, round(), accounts.size()));
    }
    return pairsEstimate;
  }

  @Override
  public BitSet someVertices() {
    return Shards.someEnds(pairs, round());
  }

  @Override
  public byte[] shard(int shard) {
    return Shards.encode(pairs, round(), shard);
  }

  @Override
  public byte[] mirrors(int shard) {
    return Shards.encodeMirrors(pairs, round(), shard);
  }

  @Override
  public byte[] news(int partition, long[] segments) {
    return ShardCopy.encodeNews(pairs.runs(round(), partition, ShardCopy.isAmong(segments)));
  }

  @Override
  public byte[] namePage(int page) {
    return accounts.page(page);
  }
}
