package org.crosscut.bank.round;

import org.crosscut.ledger.ShardSource;

/**
 * All that a rank asks of its bank's voters in one round. They copy what they have stored, and do
 * no work for each account. Any thread may call, and every call may be repeated.
 */
public interface Voters extends ShardSource {
  /** As {@link Snapshot#namePage}. */
  byte[] namePage(int page);

  /** As {@link Snapshot#tailSince}, at this machine's voter. It is empty where there is none. */
  default byte[] tailSince(byte[] mark) {
    return new byte[0];
  }

  /** As {@link LabelTable#excerpt}, of the stored table with this name. */
  byte[] excerpt(String table, int part, int parts);

  /** A stored file of a few megabytes. */
  byte[] file(String name);

  /**
   * Puts a file on a majority of their disks, and returns its content name.
   *
   * @param part numbers the files of one kind, which spreads them over the voters
   */
  String store(int part, byte[] file);
}
