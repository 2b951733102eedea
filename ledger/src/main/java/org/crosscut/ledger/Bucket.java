package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.LabelTable.Label;

/** Steps through the accounts of one bucket of a {@link LabelTable}. */
final class Bucket {
  private final byte[] names;
  private final ByteReader nameReader;
  private final ByteReader labelReader;
  private int nameFrom;
  private int nameTo;
  private int cluster;
  private int candidate;

  /** Of a block in which each name is followed by its label. */
  Bucket(byte[] both) {
    this.names = both;
    this.nameReader = new ByteReader(both);
    this.labelReader = nameReader;
  }

  Bucket(byte[] names, byte[] labels) {
    this.names = names;
    this.nameReader = new ByteReader(names);
    this.labelReader = new ByteReader(labels);
  }

  /** Moves to the next account, if there is one. */
  boolean next() {
    if (nameReader.remaining() == 0) {
      return false;
    }
    int length = nameReader.readVarInt();
    nameFrom = nameReader.position();
    nameReader.skip(length);
    nameTo = nameReader.position();
    cluster = labelReader.readVarInt();
    candidate = labelReader.readVarInt() - 1;
    return true;
  }

  boolean isNamed(byte[] name) {
    return Arrays.equals(names, nameFrom, nameTo, name, 0, name.length);
  }

  /** Holds the present account's name, from {@link #nameFrom} to {@link #nameTo}. */
  byte[] names() {
    return names;
  }

  int nameFrom() {
    return nameFrom;
  }

  int nameTo() {
    return nameTo;
  }

  int cluster() {
    return cluster;
  }

  Label label() {
    return new Label(new String(names, nameFrom, nameTo - nameFrom, UTF_8), cluster, candidate);
  }
}
