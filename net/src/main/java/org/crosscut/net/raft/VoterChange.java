package org.crosscut.net.raft;

import java.util.List;
import java.util.Optional;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/** What an operator wants of a {@link VoterSet}. Wanting it again changes nothing. */
public record VoterChange(Kind kind, String name) {
  /** A newcomer is enrolled, and promoted once it has caught up. */
  public enum Kind {
    ENROL,
    PROMOTE,
    REMOVE
  }

  public boolean isMetBy(VoterSet set) {
    return !set.joint()
        && switch (kind) {
          case ENROL -> set.all().contains(name);
          case PROMOTE -> set.voters().contains(name);
          case REMOVE -> set.removed().contains(name);
        };
  }

  /** Why no wait would bring it about. */
  public Optional<String> refusalBy(VoterSet set) {
    if (kind == Kind.REMOVE) {
      return Optional.of(name + " is its site's only voter")
          .filter(_ -> set.voters().equals(List.of(name)));
    }
    if (set.all().contains(name)) return Optional.empty();
    if (set.removed().contains(name))
      return Optional.of(name + " was removed, and no name is used twice");
    if (!set.learners().isEmpty()) {
      return Optional.of(
          "%s is still being added: finish that, or remove it"
              .formatted(set.learners().getFirst()));
    }
    if (set.voters().size() >= VoterSet.MOST_VOTERS) {
      return Optional.of("a site has at most %d voters".formatted(VoterSet.MOST_VOTERS));
    }
    return Optional.of(name + " is not enrolled").filter(_ -> kind == Kind.PROMOTE);
  }

  VoterSet appliedTo(VoterSet set) {
    return switch (kind) {
      case ENROL -> set.enrolling(name);
      case PROMOTE -> set.promoting(name);
      case REMOVE -> set.removing(name);
    };
  }

  byte[] encode() {
    return new ByteWriter().writeByte(kind.ordinal()).writeString(name).toArray();
  }

  static VoterChange decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new VoterChange(Kind.values()[in.readByte()], in.readString());
  }
}
