package org.crosscut.ledger;

import java.util.List;
import java.util.Objects;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.Dictionary;

/**
 * The accounts that a bank knew at a cut, numbered from 0 in order of first appearance: its own,
 * and those at other banks that its customers have paid. Not all of them are vertices. Any thread
 * may read while ingest goes on.
 */
public final class Accounts {
  /** A record is the bank's number in one byte, then the name. */
  private static final int BANK_BYTES = 1;

  private final Dictionary dictionary;
  private final Spellings spellings;
  private final int size;

  Accounts(Spellings spellings, int size) {
    this.spellings = spellings;
    this.dictionary = spellings.stored();
    this.size = size;
  }

  public int size() {
    return size;
  }

  public int bank(int id) {
    return dictionary.firstByte(Objects.checkIndex(id, size));
  }

  /** A name is the account's id at its bank, in UTF-8, and so the same at every bank. */
  public byte[] name(int id) {
    byte[][] name = {dictionary.get(Objects.checkIndex(id, size), BANK_BYTES)};
    spellings.forEachAlias(id, id + 1, (alias, _) -> name[0] = alias);
    return name[0];
  }

  byte[] page(int page) {
    return NamePage.encode(spellings, Objects.checkIndex(page, NamePage.count(size)), size);
  }

  /** The bank of each account, in a byte. */
  public byte[] banks(int[] ids) {
    byte[] banks = new byte[ids.length];
    for (int i = 0; i < ids.length; i++) {
      banks[i] = (byte) bank(ids[i]);
    }
    return banks;
  }

  /** Each account's number, or -1. */
  public int[] find(int bank, List<byte[]> names) {
    return names.stream().mapToInt(name -> find(bank, name)).toArray();
  }

  /** The account's number, or -1. */
  public int find(int bank, byte[] name) {
    byte[] record = Packed.join(new byte[] {(byte) bank}, name);
    int renamed = spellings.find(record);
    return renamed >= 0 && renamed < size ? renamed : dictionary.find(record, size);
  }
}
