package org.crosscut.testing.check;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.testing.check.Costs.Cost;

/** Runs jobs from one queue, longest first, and reports on them. */
public final class Check {
  /** JUnit limits each test to 15 minutes, but cannot stop one that spins, nor limit jqwik's. */
  private static final Duration HUNG_AFTER = Duration.ofMinutes(45);

  private final Cores cores;
  private final Costs costs;
  private final Duration limit;
  private final PrintStream out;
  private final Map<Job, Outcome> outcomes = new LinkedHashMap<>();
  private final Costs measured = new Costs(new HashMap<>());

  Check(Cores cores, Costs costs, Duration limit, PrintStream out) {
    this.cores = cores;
    this.costs = costs;
    this.limit = limit;
    this.out = out;
  }

  /** Takes the folder for logs, then options for the tests' JVMs and the names of jobs. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path root = Path.of("").toAbsolutePath();
    Path logs = Files.createDirectories(root.resolve(arguments[0]));
    List<String> options = Stream.of(arguments).filter(word -> word.startsWith("-")).toList();
    List<String> names = Stream.of(arguments).skip(1).filter(w -> !options.contains(w)).toList();
    List<Job> jobs;
    try {
      jobs = new Project(root, logs, options).jobs(names);
    } catch (IllegalArgumentException e) {
      System.err.println("check: " + e.getMessage());
      System.exit(2);
      return;
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(Job::killWithDescendants)));
    Costs costs = Costs.read(root.resolve("testing/costs.txt"));
    Check check = new Check(Cores.ofThisProcess(), costs, HUNG_AFTER, System.out);
    Outcome total = check.run(jobs);
    check.measured.write(logs.resolve("costs.txt"));
    System.exit(total.failed() == 0 ? 0 : 1);
  }

  Outcome run(List<Job> jobs) throws InterruptedException {
    long start = System.nanoTime();
    out.printf("Running %d jobs on %d cores.%n", jobs.size(), cores.count());
    Comparator<Cost> order = Comparator.comparing(Cost::seconds);
    List<Thread> threads = new ArrayList<>();
    for (Job job :
        jobs.stream().sorted(Comparator.comparing(costs::of, order.reversed())).toList()) {
      List<Integer> lane = cores.take(costs.of(job).cores());
      threads.add(Thread.ofPlatform().start(() -> runIn(lane, job, jobs.size())));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    Outcome total = Outcome.NONE;
    for (Job job : jobs) {
      Outcome outcome = outcomes.getOrDefault(job, Outcome.failure("It could not be run."));
      if (outcome.failed() > 0) {
        out.printf("%nFAILED %s%n%s%n", job.name(), outcome.failures().strip());
        out.printf("All its output is in %s%n", job.log());
      }
      total = total.plus(outcome);
    }
    out.printf("%nThe jobs took %d s.%n%s%n", secondsSince(start), total.counts());
    return total;
  }

  private void runIn(List<Integer> lane, Job job, int jobs) {
    long start = System.nanoTime();
    try {
      Outcome outcome = job.run(cores.pinning(lane), limit);
      record(job, outcome, secondsSince(start), jobs);
    } catch (IOException | InterruptedException e) {
      record(job, Outcome.failure("It could not be run: " + e), 0, jobs);
    } finally {
      cores.giveBack(lane);
    }
  }

  private synchronized void record(Job job, Outcome outcome, long seconds, int jobs) {
    outcomes.put(job, outcome);
    measured.byName().put(job.name(), new Cost(costs.of(job).cores(), seconds));
    out.printf(
        "[%3d/%d] %-6s %4d s  %s%n",
        outcomes.size(), jobs, outcome.failed() == 0 ? "ok" : "FAILED", seconds, job.name());
  }

  private static long secondsSince(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos).toSeconds();
  }
}
