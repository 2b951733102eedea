package org.crosscut.site.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.net.gateway.Card;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.members.Contact;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * What other sites have said of their gateways' addresses. A site's voters pass it to each other,
 * and each keeps it in the file {@code whereabouts}: a JSON array of {@link Word}. If that is lost,
 * the sites say it again.
 */
final class Whereabouts {
  private static final Logger LOG = LoggerFactory.getLogger(Whereabouts.class);
  private static final int MOST_FORMER = 64;

  /**
   * A site's last card.
   *
   * @param former the addresses that only its earlier cards had
   * @param heardMillis by the wall clock, only to tell which of two voters' words is the later
   */
  record Word(int site, Card card, List<Contact.Address> former, long heardMillis) {}

  private final Path file;
  private final Map<Integer, Word> words = new TreeMap<>();
  private volatile List<Word> all = List.of();
  private List<Word> saved;

  Whereabouts(Path file) {
    this.file = file;
    try {
      merge(List.of(Json.read(Files.readAllBytes(file), Word[].class)));
    } catch (NoSuchFileException _) {
      // It has heard of none.
    } catch (IOException | JacksonException e) {
      LOG.warn("cannot read {}, which the other sites will say again: {}", file, e.getMessage());
    }
    saved = all;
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
    List<Word> now = all;
    if (now.equals(saved)) return;
    try {
      Disk.write(file, Json.write(now));
      saved = now;
    } catch (IOException e) {
      LOG.debug("cannot save {} yet", file, e);
    }
  }
}
