package org.crosscut.bank.round;

import java.util.List;

/**
 * All that a rank asks of its bank's voters in one round. They copy what they have stored, and do
 * no work for each account but those of ring candidates. Any thread may call, and every call may be
 * repeated.
 */
public interface Voters {
  /** As {@link Snapshot#shard}. */
  byte[] shard(int shard);

  /** As {@link Snapshot#mirrors}. */
  byte[] mirrors(int shard);

  /** As {@link Snapshot#outside}. */
  byte[] outside(int shard);

  /** As {@link Snapshot#namePage}. */
  byte[] namePage(int page);

  /** As {@link Accounts#find(int, List)}. */
  int[] numbers(int bank, List<byte[]> names);

  /** As {@link Accounts#banks}. */
  byte[] holders(int[] accounts);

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
