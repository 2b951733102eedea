package org.crosscut.net.raft;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.ContentName;

/**
 * The manifest of the files that hold a machine's state at one position. Version 3. In version 2
 * the {@link History} ends before its seatings, and version 1 has a Position in its place:
 *
 * <pre>
 * Checkpoint = Envelope("checkpoint") of History count:varint Part{count}
 * Part       = path:string bytes:varlong sha256:string     the path is relative and stays inside
 * </pre>
 */
record Checkpoint(History history, List<Part> parts) {
  record Part(String path, long bytes, String contentName) {
    Part {
      ContentName.check(contentName);
      if (Path.of(path).isAbsolute() || Path.of(path).normalize().startsWith("..")) {
        throw new FormatException("a checkpoint's file lies outside its folder: " + path);
      }
    }
  }

  Position position() {
    return history.last();
  }

  long index() {
    return history.lastIndex();
  }

  long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }

  Optional<Part> withContent(String contentName) {
    return parts.stream().filter(part -> part.contentName.equals(contentName)).findAny();
  }

  byte[] encode() {
    ByteWriter out = history.write(new ByteWriter()).writeVarInt(parts.size());
    for (Part part : parts) {
      out.writeString(part.path).writeVarLong(part.bytes).writeString(part.contentName);
    }
    return Envelope.seal("checkpoint", 3, out.toArray());
  }

  static Checkpoint decode(byte[] bytes) {
    int version = Envelope.version("checkpoint", 1, 3, bytes);
    ByteReader in = Envelope.read("checkpoint", version, bytes);
    History history =
        switch (version) {
          case 1 -> History.NONE.with(Position.read(in)).committed();
          case 2 -> History.readWithoutSeatings(in);
          default -> History.read(in);
        };
    List<Part> parts = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      parts.add(new Part(in.readString(), in.readVarLong(), in.readString()));
    }
    in.expectEnd();
    return new Checkpoint(history, List.copyOf(parts));
  }
}
