package org.crosscut.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a JUnit test that shows an open bug, which the README lists. The test runs, and one of its
 * assertions must fail; it is then reported as skipped. If it passes, or throws anything else, the
 * build fails.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** What the user sees. */
  String value();
}
