package org.crosscut.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void aFailedAssertionIsSkipped() {
    assertThrows(TestAbortedException.class, () -> ExpectedFailure.expect("bug", () -> fail("x")));
  }

  @Test
  void aTestThatPassesFailsTheBuild() {
    assertThrows(AssertionError.class, () -> ExpectedFailure.expect("bug", () -> {}));
  }

  @Test
  void aBrokenTestDoesNotPassForTheBug() {
    assertThrows(
        NumberFormatException.class,
        () -> ExpectedFailure.expect("bug", () -> Integer.parseInt("x")));
  }
}
