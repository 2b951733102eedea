package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.crosscut.net.gateway.Card;
import org.crosscut.protocol.members.Contact.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WhereaboutsTest {
  private static final int SITE = 3;
  private static final Address FIREWALL = new Address("outside", 1);
  private static final Address OLD = new Address("old", 2);
  private static final Address NEW = new Address("new", 3);

  @TempDir Path folder;

  @Test
  void aSiteIsCalledOnlyWhereItIsListedUntilItChanges() {
    Whereabouts known = open("a");
    known.hear(SITE, new Card(false, List.of(OLD)));
    assertEquals(List.of(FIREWALL), known.of(SITE, List.of(FIREWALL)));

    known.hear(SITE, new Card(false, List.of(NEW)));
    assertEquals(List.of(FIREWALL, NEW), known.of(SITE, List.of(FIREWALL, OLD)));
    known.hear(SITE, new Card(false, List.of(OLD)));
    assertEquals(List.of(OLD), known.of(SITE, List.of(OLD)));
  }

  @Test
  void theLaterWordWinsAmongVotersAndOutlastsARestart() {
    Whereabouts leader = open("a");
    leader.hear(SITE, new Card(false, List.of(OLD)));
    List<Whereabouts.Word> earlier = leader.all();
    leader.hear(SITE, new Card(true, List.of(NEW)));
    Whereabouts follower = open("b");
    follower.merge(leader.all());
    follower.merge(earlier);
    follower.save();
    assertEquals(List.of(NEW), open("b").of(SITE, List.of(OLD)));
  }

  private Whereabouts open(String name) {
    return new Whereabouts(folder.resolve(name));
  }
}
