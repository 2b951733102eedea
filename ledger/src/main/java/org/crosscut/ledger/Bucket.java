package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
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

  /**
   * Of a block of names and one of labels, or of one in which each name is followed by its label.
   */
  Bucket(List<byte[]> blocks) {
    this.names = NameBlock.plain(blocks.getFirst());
    this.nameReader = new ByteReader(names);
    this.labelReader = blocks.size() == 1 ? nameReader : new ByteReader(blocks.getLast());
  }

  static void writeLabel(int cluster, int candidate, ByteWriter out) {
    out.writeVarInt(cluster).writeVarInt(candidate + 1);
  }

  static int readCluster(ByteReader labels) {
    return labels.readVarInt();
  }

  static int readCandidate(ByteReader labels) {
    return labels.readVarInt() - 1;
  }

  /** A bucket's blocks with further accounts at their end. */
  static List<byte[]> with(List<byte[]> blocks, List<Label> added) {
    if (added.isEmpty()) {
      return blocks;
    }
    List<ByteWriter> out =
        Stream.concat(Stream.of(NameBlock.plain(blocks.getFirst())), blocks.stream().skip(1))
            .map(block -> new ByteWriter().writeRaw(block, 0, block.length))
            .toList();
    for (Label label : added) {
      out.getFirst().writeString(label.account());
      writeLabel(label.cluster(), label.candidate(), out.getLast());
    }
    return out.stream().map(ByteWriter::toArray).toList();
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
    cluster = readCluster(labelReader);
    candidate = readCandidate(labelReader);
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

  int candidate() {
    return candidate;
  }

  Label label() {
    return new Label(new String(names, nameFrom, nameTo - nameFrom, UTF_8), cluster, candidate);
  }
}
