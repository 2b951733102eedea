package org.crosscut.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Dictionary;

/**
 * The accounts that a bank knew at a cut, numbered from 0 in order of first appearance: its own,
 * and those at other banks that its customers have paid. Not all of them are vertices. Any thread
 * may read while ingest goes on, until the ledger is restored or closed.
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
    return Byte.toUnsignedInt(dictionary.get(Objects.checkIndex(id, size))[0]);
  }

  /** A name is the account's id at its bank, in UTF-8, and so the same at every bank. */
  public byte[] name(int id) {
    byte[] record = dictionary.get(Objects.checkIndex(id, size));
    return Arrays.copyOfRange(record, BANK_BYTES, record.length);
  }

  byte[] page(int page) {
    return NamePage.encode(dictionary.image(Objects.checkIndex(page, NamePage.count(size)), size));
  }

  /** The bank of each account, in an unsigned byte. */
  public byte[] banks(int[] ids) {
    byte[] banks = new byte[ids.length];
    for (int i = 0; i < ids.length; i++) {
      banks[i] = (byte) bank(ids[i]);
    }
    return banks;
  }

  /** Each account's number, or -1. */
  public int[] find(int bank, List<byte[]> names) {
    ByteWriter records = new ByteWriter();
    int[] ranges = new int[2 * names.size()];
    int at = 0;
    for (byte[] name : names) {
      ranges[at++] = records.size();
      ranges[at++] = records.writeByte(bank).writeRaw(name, 0, name.length).size();
    }
    return dictionary.find(records.toArray(), ranges, names.size(), size);
  }

  /** The account's number, or -1. */
  public int find(int bank, byte[] name) {
    return find(bank, List.of(name))[0];
  }
}
