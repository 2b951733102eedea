package org.crosscut.net.socket;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosscut.base.Levels;
import org.junit.jupiter.api.Test;

class GreetingTest {
  private static final String SITE = "abc";
  private static final String LINK = "";

  @Test
  void neighboursTalkUntilTheirSiteHasRisenAndOtherSitesForGood() {
    assertTrue(of(SITE, 1, 2, 2).fits(of(SITE, 2, 3, 2)));
    assertTrue(of(SITE, 1, 2, 0).fits(of(SITE, 2, 3, 2)));
    assertFalse(of(SITE, 1, 2, 2).fits(of(SITE, 2, 3, 3)));
    assertFalse(of(SITE, 1, 2, 0).fits(of(SITE, 2, 3, 3)));
    assertTrue(of(LINK, 1, 2, 2).fits(of(LINK, 2, 3, 3)));
  }

  @Test
  void thisBuildTalksToRelease06OnceThatIsAtLevelThree() {
    Greeting own = Greeting.onLink("test/1", Levels.FOURTH);
    assertTrue(own.fits(of(LINK, 1, 3, 3)));
    assertTrue(Greeting.onLink("test/1", Levels.GUARDS).fits(of(LINK, 1, 3, 3)));
    assertFalse(own.fits(of(LINK, 1, 3, 2)));
    assertFalse(own.fits(of(LINK, 1, 2, 2)));
  }

  @Test
  void twoLevelsApartIsRefusedByName() {
    Greeting held = of(LINK, 1, 2, 1);
    Greeting far = of(LINK, 2, 3, 3);

    OtherRelease refusal = new OtherRelease(null, held, far.name());

    assertFalse(held.fits(far) || refusal.onlyTerms());
    assertFalse(of(SITE, 1, 2, 0).fits(of(SITE, 3, 4, 0)));
    assertEquals(
        "runs Crosscut 0.3 (levels 2 to 3, now at 3), and this node runs Crosscut 0.2 (levels 1 to 2, now at 1)",
        refusal.getMessage());
  }

  @Test
  void aReleaseWithoutLevelsAndOtherBanksAreToldApart() {
    Greeting own = of(SITE, 1, 2, 2);
    String old = String.valueOf(new OtherRelease(null, own, "test/1#abc 0.4.0").getMessage());

    assertTrue(old.startsWith("runs Crosscut 0.4.0 (no levels)"), old);
    assertTrue(new OtherRelease(null, own, of("def", 2, 3, 2).name()).onlyTerms());
  }

  @Test
  void bothEndsAgreeAndEveryGreetingSurvivesItsName() {
    List<Greeting> all = new ArrayList<>();
    for (int oldest = 1; oldest <= 4; oldest++) {
      for (int level : List.of(0, oldest, oldest + 1)) {
        all.addAll(
            List.of(of(SITE, oldest, oldest + 1, level), of(LINK, oldest, oldest + 1, level)));
      }
    }
    for (Greeting one : all) {
      assertEquals(Optional.of(one), Greeting.parse(one.name()));
      all.forEach(other -> assertEquals(one.fits(other), other.fits(one)));
    }
  }

  private static Greeting of(String terms, int oldest, int newest, int level) {
    return new Greeting("test/1", terms, new Levels(oldest, newest), level, "0." + newest);
  }
}
