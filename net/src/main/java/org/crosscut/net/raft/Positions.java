package org.crosscut.net.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/** Places in the log, ordered as Raft orders logs: by term, then by index. */
final class Positions {
  /** The end of an empty log. */
  static final TermIndex NONE = TermIndex.INITIAL_VALUE;

  private Positions() {}

  static boolean reaches(TermIndex position, TermIndex goal) {
    return position.compareTo(goal) >= 0;
  }

  static ByteWriter write(ByteWriter out, TermIndex position) {
    return out.writeVarLong(position.getTerm()).writeSignedVarLong(position.getIndex());
  }

  static TermIndex read(ByteReader in) {
    return TermIndex.valueOf(in.readVarLong(), in.readSignedVarLong());
  }
}
