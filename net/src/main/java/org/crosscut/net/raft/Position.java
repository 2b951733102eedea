package org.crosscut.net.raft;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/** A place in the log, ordered as Raft orders logs: by term, then by index. */
record Position(long term, long index) implements Comparable<Position> {
  /** The end of an empty log. */
  static final Position NONE = new Position(0, -1);

  boolean reaches(Position goal) {
    return compareTo(goal) >= 0;
  }

  @Override
  public int compareTo(Position other) {
    return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
  }

  ByteWriter write(ByteWriter out) {
    return out.writeVarLong(term).writeSignedVarLong(index);
  }

  static Position read(ByteReader in) {
    return new Position(in.readVarLong(), in.readSignedVarLong());
  }

  @Override
  public String toString() {
    return "(t:" + term + ", i:" + index + ")";
  }
}
