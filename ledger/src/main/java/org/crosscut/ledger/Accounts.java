package org.crosscut.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.Extent;

/**
 * The accounts that a bank knew at a cut, by number: its own, and those at other banks that its
 * customers have paid. Not all of them are vertices, and not every number {@link #has} one. Any
 * thread may read while ingest goes on, until the ledger is restored or closed.
 */
public final class Accounts {
  /** A record is the bank's number in one byte, then the name. */
  private static final int BANK_BYTES = 1;

  private final Dictionary dictionary;
  private final Extent extent;
  private final long numbering;

  Accounts(Dictionary dictionary, Extent extent) {
    this.dictionary = dictionary;
    this.extent = extent;
    numbering = dictionary.numbering();
  }

  /**
   * The same at every voter. Until it changes, which only a sweep does, each number keeps its
   * account.
   */
  public long numbering() {
    return numbering;
  }

  /** All numbers are below this. */
  public int size() {
    return extent.size();
  }

  /** False for a number whose account has left, and that no other has taken. */
  public boolean has(int id) {
    return extent.has(id);
  }

  Extent extent() {
    return extent;
  }

  private byte[] record(int id) {
    if (!has(id)) throw new IndexOutOfBoundsException("no account has the number " + id);
    return dictionary.get(id);
  }

  public int bank(int id) {
    return Byte.toUnsignedInt(record(id)[0]);
  }

  /** A name is the account's id at its bank, in UTF-8, and so the same at every bank. */
  public byte[] name(int id) {
    byte[] record = record(id);
    return Arrays.copyOfRange(record, BANK_BYTES, record.length);
  }

  byte[] page(int page) {
    return NamePage.encode(
        dictionary.image(Objects.checkIndex(page, NamePage.count(size())), extent));
  }

  /**
   * As {@link Snapshot#namePage}, or else its place, for {@link NamePage#fetch} on this machine.
   */
  public byte[] pageOrPlace(int page) {
    return dictionary
        .stored(Objects.checkIndex(page, NamePage.count(size())), extent)
        .map(NamePage::encode)
        .orElseGet(() -> page(page));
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
    return dictionary.find(records.toArray(), ranges, names.size(), extent);
  }

  /** The account's number, or -1. */
  public int find(int bank, byte[] name) {
    return find(bank, List.of(name))[0];
  }
}
