package org.crosscut.lab.faults.history;

import java.util.List;
import org.crosscut.client.Failure;

/**
 * All that decides what the clients send.
 *
 * @param transfersASecond owned rows at all banks together; mirrors come on top
 */
public record Plan(long seed, List<String> banks, int accounts, int k, int transfersASecond) {
  private static final int BATCHES_A_SECOND = 120;
  private static final int LEAST_BATCH_ROWS = 100;

  public Plan {
    banks = List.copyOf(banks);
    if (banks.size() < 2) {
      throw new Failure("the fault test needs at least two banks.");
    }
    if (k < 2 * banks.size() || accounts < 10 * k || transfersASecond < 1) {
      throw new Failure(
          "the fault test needs two clusters a bank, ten accounts a cluster, and a rate above zero.");
    }
  }

  public int batchRows() {
    return Math.max(LEAST_BATCH_ROWS, transfersASecond / BATCHES_A_SECOND);
  }
}
