package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.junit.jupiter.api.Test;

/** The console's banner at a site of three voters. */
class StaleReasonsTest {
  @Test
  void theBannerGivesEachReasonAndGoesWithIt() {
    try (Consortium consortium = new Consortium(ClusterSpec.of(List.of("north"), 3));
        Chromium browser = new Chromium(consortium.entry("north"))) {
      LocalCluster cluster = consortium.cluster();
      consortium.save("north", Published.batch("key", "north,a,north,b,1", "north,b,north,c,1"));
      consortium.round(1);
      browser.open("#token=" + consortium.entry("north").token(), "Clustering 1");

      List<String> others = List.of("north-2", "north-3");
      others.forEach(cluster::pause);
      try {
        assertThat(browser.notices()).containsText("Stale. This node is out of touch");
      } finally {
        others.forEach(cluster::resume);
      }
      assertThat(browser.notices()).isEmpty();

      cluster.link().cut("north");
      assertThat(browser.notices()).containsText("Stale. Cannot reach hub.");
      cluster.link().heal("north");
      assertThat(browser.notices()).isEmpty();

      assertThrows(Failure.class, () -> consortium.round(50));
      assertThat(browser.notices())
          .containsText("Stale. The last round was refused. The hub says: k = 50 is more");
      consortium.round(1);
      assertThat(browser.notices()).not().containsText("Stale.");
    }
  }
}
