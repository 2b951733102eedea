package org.crosscut.net.raft;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * What a voter holds, as told to one that wants to rejoin. Version 5:
 *
 * <pre>
 * Report   = Envelope("voter-report") of term:varlong History floor:Position standing:u8
 *            known:u8 [Lineage] nonce:u64
 * Position = term:varlong index:signed-varlong       (0, -1) for an empty log
 * </pre>
 *
 * @param floor bounds what it had acknowledged when it was last admitted; NONE if that is unknown
 * @param lineage null if its record is damaged; the log is then taken to be the site's
 * @param nonce drawn anew for each wait to be admitted; zero while the voter is admitted
 */
record Report(
    long term,
    History history,
    Position floor,
    Standing standing,
    @Nullable Lineage lineage,
    long nonce) {
  static final Report LOADING = new Report(0, Position.NONE, Standing.LOADING, null);

  enum Standing {
    /** It runs, but cannot yet say what its disk holds. */
    LOADING,
    /** Its disk is known to have lost something. */
    DAMAGED,
    /** Its disk looks intact, but may be older than its promises. */
    UNPROVEN,
    /** It holds all that it may have acknowledged. */
    WHOLE,
    /** It is whole, and no other voter but the asker can be leading in its term. */
    LEADING
  }

  Report(long term, Position last, Standing standing, @Nullable Lineage lineage) {
    this(term, last, Position.NONE, standing, lineage);
  }

  Report(long term, Position last, Position floor, Standing standing, @Nullable Lineage lineage) {
    this(term, History.NONE.with(last), floor, standing, lineage, 0);
  }

  Position last() {
    return history.last();
  }

  /** Whether it holds all that it may have acknowledged. */
  boolean isWhole() {
    return standing == Standing.WHOLE || standing == Standing.LEADING;
  }

  boolean isWaiting() {
    return nonce != 0;
  }

  /** As if its disk were empty. Its voter still waits, if it did. */
  Report emptied(long keptTerm) {
    return new Report(
        keptTerm, History.NONE, Position.NONE, Standing.UNPROVEN, Lineage.NONE, nonce);
  }

  /** Whether it has entries, and only such as a release before 0.4 wrote. */
  boolean predates() {
    return lineage != null
        && !last().equals(Position.NONE)
        && lineage.upTo(last()).equals(Lineage.NONE);
  }

  Traits past() {
    return lineage == null ? Traits.NONE : lineage.past();
  }

  boolean belongsTo(Lineage site) {
    return lineage == null || site.covers(lineage, last());
  }

  /** Whether this log is the other's, but has gone on from an overrule that the other lacks. */
  boolean wasOverruledSince(Report other) {
    if (lineage == null || other.lineage == null) return false;
    Lineage own = lineage.upTo(last());
    Lineage older = other.lineage.upTo(other.last());
    return own.firstId().equals(older.firstId())
        && own.generations().stream()
            .anyMatch(each -> each.overruled() && !older.generations().contains(each));
  }

  /** Whether this log has no change under which that node counts. */
  boolean hasNotPromoted(String name) {
    return history.seatings().stream().noneMatch(each -> each.voters().counted().contains(name));
  }

  byte[] encode() {
    ByteWriter out = history.write(new ByteWriter().writeVarLong(term));
    floor.write(out).writeByte(standing.ordinal()).writeByte(lineage == null ? 0 : 1);
    if (lineage != null) lineage.write(out);
    return Envelope.seal("voter-report", 5, out.writeLong(nonce).toArray());
  }

  static Report decode(byte[] bytes) {
    ByteReader in = Envelope.read("voter-report", 5, bytes);
    return new Report(
        in.readVarLong(),
        History.read(in),
        Position.read(in),
        Standing.values()[in.readByte()],
        in.readByte() == 0 ? null : Lineage.read(in),
        in.readLong());
  }
}
