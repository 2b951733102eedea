package org.crosscut.ledger;

import java.util.Objects;
import org.crosscut.graph.codec.Packed;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.Hasher;

/**
 * The accounts that a bank knew at a cut, numbered from 0 in order of first appearance: its own,
 * and those at other banks that its customers have paid. Not all of them are vertices. Any thread
 * may read while ingest goes on.
 */
public final class Accounts {
  /** A record is the bank's number in one byte, then the name. */
  private static final int BANK_BYTES = 1;

  private final Dictionary dictionary;
  private final int size;

  Accounts(Dictionary dictionary, int size) {
    this.dictionary = dictionary;
    this.size = size;
  }

  public int size() {
    return size;
  }

  public int bank(int id) {
    return dictionary.firstByte(Objects.checkIndex(id, size));
  }

  /** The account's id at its bank, as UTF-8. */
  public byte[] name(int id) {
    return dictionary.get(Objects.checkIndex(id, size), BANK_BYTES);
  }

  /** A hash of the name alone, and so the same at every bank. */
  public long hash(int id, Hasher hasher) {
    return dictionary.hash(Objects.checkIndex(id, size), BANK_BYTES, hasher);
  }

  /** The account's number, or -1. */
  public int find(int bank, byte[] name) {
    return dictionary.find(Packed.join(new byte[] {(byte) bank}, name), size);
  }
}
