package org.crosscut.testing.check;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.LocalTime;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs the tests of the class that is named first, and writes their outcome to the file after. */
public final class OneClass {
  private static final int STACK_LINES = 25;

  private OneClass() {}

  public static void main(String[] arguments) throws IOException {
    int status = 1;
    try {
      run(arguments[0]).write(Path.of(arguments[1]));
      status = 0;
    } catch (RuntimeException | Error e) {
      e.printStackTrace();
    } finally {
      // A test may have left threads behind.
      System.exit(status);
    }
  }

  private static Outcome run(String name) {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(request().selectors(selectClass(name)).build(), listener, new Diary());
    TestExecutionSummary summary = listener.getSummary();
    StringWriter failures = new StringWriter();
    summary.printFailuresTo(new PrintWriter(failures), STACK_LINES);
    Outcome outcome =
        new Outcome(
            summary.getTestsSucceededCount(),
            summary.getTotalFailureCount(),
            summary.getTestsSkippedCount()
                + summary.getTestsAbortedCount()
                + summary.getContainersAbortedCount(),
            failures.toString());
    return outcome.tests() == 0 ? Outcome.failure("No test was discovered in it.") : outcome;
  }

  /** Shows in the log which test wrote what, and which one was running at a crash or a hang. */
  private static final class Diary implements TestExecutionListener {
    @Override
    public void executionStarted(TestIdentifier test) {
      note(test, "STARTED");
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
      note(test, result.getStatus().name());
      result.getThrowable().ifPresent(Throwable::printStackTrace);
    }

    private static void note(TestIdentifier test, String event) {
      if (test.isTest()) {
        System.err.printf("=== %s %s %s%n", LocalTime.now(), event, test.getLegacyReportingName());
      }
    }
  }
}
