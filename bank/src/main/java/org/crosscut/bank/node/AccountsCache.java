package org.crosscut.bank.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.Ledger;
import org.crosscut.site.node.Node;

/**
 * Keeps a large bank's accounts in memory while batches come and its engine is at work. A batch
 * otherwise waits for the disk at hundreds of them.
 */
final class AccountsCache {
  private static final Duration EVERY = Duration.ofSeconds(2);

  /** Fewer are each touched often enough by the feed itself. */
  private static final int FEWEST_ACCOUNTS = 1_000_000;

  /** The rest of the machine's memory is the round's. */
  private static final int SHARES_OF_MEMORY = 5;

  /** An idle engine uses far less between two looks. */
  private static final long BUSY_MILLIS = 200;

  private final Node node;
  private final Ledger ledger;
  private long rows;
  private long engineMillis;

  private AccountsCache(Node node, Ledger ledger) {
    this.node = node;
    this.ledger = ledger;
  }

  static void start(Node node, Ledger ledger) {
    node.repeat("accounts-cache", EVERY, new AccountsCache(node, ledger)::look);
  }

  private void look() {
    if (ledger.accounts() < FEWEST_ACCOUNTS) return;
    long rowsBefore = rows;
    long millisBefore = engineMillis;
    rows = ledger.ownedRows();
    engineMillis = node.engine().cpuMillis().orElse(0);
    boolean isAtWork = node.inRound() || engineMillis - millisBefore >= BUSY_MILLIS;
    if (rows == rowsBefore || !isAtWork) return;
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    try {
      ledger.keepAccountsCached(memoryBytes / SHARES_OF_MEMORY);
    } catch (Aborted | Unavailable _) {
      // The ledger is being restored, or has reported its damage.
    }
  }
}
