package org.crosscut.site.node;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosscut.net.gateway.Card;
import org.crosscut.protocol.members.Contact;

/**
 * What other sites have said of their gateways' addresses. A site's voters pass it to each other,
 * and each keeps it in the file {@code whereabouts}: a JSON array of {@link Word}. If that is lost,
 * the sites say it again.
 */
final class Whereabouts {
  private static final int MOST_FORMER = 64;

  /**
   * A site's last card.
   *
   * @param former the addresses that only its earlier cards had
   * @param heardMillis by the wall clock, only to tell which of two voters' words is the later
   */
  record Word(int site, Card card, List<Contact.Address> former, long heardMillis) {}

  private final Hearsay<Word> file;
  private final Map<Integer, Word> words = new TreeMap<>();
  private volatile List<Word> all = List.of();

  Whereabouts(Path file) {
    this.file = new Hearsay<>(file);
    merge(this.file.read(Word[].class));
  }

  /** The same list, by identity, until it changes. */
  List<Word> all() {
    return all;
  }

  synchronized void hear(int site, Card card) {
    Word last = words.getOrDefault(site, new Word(site, new Card(false, List.of()), List.of(), 0));
    if (last.card.equals(card)) return;
    List<Contact.Address> former =
        Stream.concat(last.former.stream(), last.card.gateways().stream())
            .filter(address -> !card.gateways().contains(address))
            .limit(MOST_FORMER)
            .toList();
    merge(
        List.of(
            new Word(
                site, card, former, Math.max(last.heardMillis + 1, System.currentTimeMillis()))));
  }

  synchronized void merge(List<Word> others) {
    for (Word word : others) {
      words.merge(word.site, word, (own, its) -> its.heardMillis > own.heardMillis ? its : own);
    }
    List<Word> now = List.copyOf(words.values());
    if (!now.equals(all)) all = now;
  }

  /**
   * Where to call a site. Its own word counts only once its voters have changed or moved, since the
   * listed addresses may be those of a firewall in front of them.
   */
  synchronized List<Contact.Address> of(int site, List<Contact.Address> listed) {
    Word word = words.get(site);
    if (word == null || (!word.card.changed() && word.former.isEmpty())) return listed;
    return Stream.concat(listed.stream(), word.card.gateways().stream())
        .filter(address -> !word.former.contains(address))
        .distinct()
        .toList();
  }

  /** Only one thread may call this. */
  void save() {
    file.save(all);
  }
}
