package org.crosscut.ledger;

import java.io.IOException;
import java.math.BigDecimal;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Sums;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot whose sums the store has pinned under its round's number. In a checkpoint:
 *
 * <pre>
 * Cut = round:varint position:varint windowStart:varint firstDay:zigzag newestDay:zigzag
 *       transfers:zigzag amount:Decimal BinMap totals:List accountsCursor:varint
 * </pre>
 */
final class Cut implements Snapshot {
  private final long round;
  private final long position;
  private final Window.View view;
  private final List<PeerTotals> totals;
  private final Accounts accounts;
  private final PairStore pairs;
  private final TailWriter.@Nullable End tail;
  private final long layout = new SecureRandom().nextLong();
  private long pairsEstimate = -1;

  Cut(
      long round,
      long position,
      Window.View view,
      List<PeerTotals> totals,
      Accounts accounts,
      PairStore pairs,
      TailWriter.@Nullable End tail) {
    this.tail = tail;
    this.round = round;
    this.position = position;
    this.view = view;
    this.totals = totals;
    this.accounts = accounts;
    this.pairs = pairs;
  }

  static Cut read(ByteReader in, Dictionary dictionary, PairStore pairs) {
    return new Cut(
        in.readVarLong(),
        in.readVarLong(),
        new Window.View(
            in.readVarLong(),
            (int) in.readSignedVarLong(),
            (int) in.readSignedVarLong(),
            in.readSignedVarLong(),
            Decimal.readValue(in),
            BinMap.read(in)),
        PeerTotals.read(in),
        new Accounts(dictionary, dictionary.extent().at(in.readVarInt())),
        pairs,
        null);
  }

  void write(ByteWriter out) {
    out.writeVarLong(round).writeVarLong(position).writeVarLong(windowStart());
    out.writeSignedVarLong(firstDay())
        .writeSignedVarLong(newestDay())
        .writeSignedVarLong(transfers());
    Decimal.writeValue(out, amount());
    PeerTotals.write(totals, view.bins().write(out));
    out.writeVarInt(accounts.extent().cursor());
  }

  long round() {
    return round;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public long windowStart() {
    return view.start();
  }

  @Override
  public int firstDay() {
    return view.firstDay();
  }

  @Override
  public int newestDay() {
    return view.newestDay();
  }

  @Override
  public long transfers() {
    return view.transfers();
  }

  @Override
  public BigDecimal amount() {
    return view.amount();
  }

  @Override
  public List<PeerTotals> totals() {
    return totals;
  }

  @Override
  public Accounts accounts() {
    return accounts;
  }

  @Override
  public synchronized long pairs() {
    if (pairsEstimate < 0) {
      pairsEstimate = Math.min(transfers(), Shards.estimatePairs(this::owned, accounts.size()));
    }
    return pairsEstimate;
  }

  @Override
  public BitSet someVertices() {
    return Shards.someEnds(this::owned);
  }

  @Override
  public byte[] answer(int shard, byte[] request) {
    return new Shard.Stored(layout, view.bins(), pairs.runs(round)).answer(shard, request);
  }

  @Override
  public byte[] files() {
    try {
      return CutFiles.list(layout, view.bins(), pairs.files(round));
    } catch (IOException someAreOnlyInMemory) {
      return new byte[0];
    }
  }

  @Override
  public byte[] tailSince(byte[] mark) {
    return tail == null
        ? new byte[0]
        : tail.since(Mark.read(new ByteReader(mark)), view.bins().seen());
  }

  @Override
  public byte[] namePage(int page) {
    return accounts.page(page);
  }

  private Sums owned(int shard) {
    return shard(shard).sums();
  }
}
