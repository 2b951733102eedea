package org.crosscut.protocol.control;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosscut.protocol.members.Motion;

/** What the admins have meant at each moment, whatever a log or a hub remembers. */
final class Words {
  private record Word(int bank, Motion motion) {}

  private final Set<Word> standing = new HashSet<>();
  private final List<Set<Word>> moments = new ArrayList<>();

  void give(int bank, Motion motion) {
    standing.add(new Word(bank, motion));
    moments.add(Set.copyOf(standing));
  }

  void withdraw(int bank, String name) {
    standing.removeIf(word -> word.bank == bank && word.motion.name().equals(name));
  }

  /** Whether all these banks have asked for that at once. */
  boolean stoodTogether(List<Integer> banks, Motion motion) {
    List<Word> all = banks.stream().map(bank -> new Word(bank, motion)).toList();
    return moments.stream().anyMatch(moment -> moment.containsAll(all));
  }
}
