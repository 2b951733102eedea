package org.crosscut.cli;

import java.util.Locale;
import org.crosscut.ledger.LedgerSize;
import org.crosscut.node.plan.SitePlan;
import org.crosscut.node.plan.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "plan",
    description = "Estimates the machines, memory and disk that a bank and the hub need.",
    showDefaultValues = true,
    footer = {
      "  crosscut plan --accounts 400000000 --rate 6000 --window-days 30",
      "  crosscut plan --accounts 400000000 --rate 6000 --window-days 30 --share 0.25 --memory 64"
    })
final class PlanCommand extends Action {
  private static final double GIB = 1 << 30;

  @Option(names = "--accounts", required = true, paramLabel = "N", description = "At all banks.")
  private long accounts;

  @Option(
      names = "--rate",
      required = true,
      paramLabel = "N",
      description = "Transfers a second at all banks together, on average over the window.")
  private double rate;

  @Option(
      names = "--window-days",
      required = true,
      paramLabel = "N",
      description = "How long transfers are kept.")
  private int days;

  @Option(names = "--banks", paramLabel = "N", description = "The consortium's members.")
  private int banks = 9;

  @Option(names = "--share", description = "This bank's share of the accounts. Default: equal.")
  private @Nullable Double share;

  @Option(
      names = "--paid",
      paramLabel = "SHARE",
      description = "The share of all transfers that pay this bank. Default: as --share.")
  private @Nullable Double paid;

  @Option(
      names = "--crossing",
      paramLabel = "SHARE",
      description = "The share of pairs that join two banks.")
  private double crossing = 0.85;

  @Option(
      names = "--distinct",
      paramLabel = "SHARE",
      description = "A window's pairs of accounts, as a share of its transfers.")
  private double distinct = 0.44;

  @Option(
      names = "--kept-ids",
      paramLabel = "N",
      description = "The bank's limit on transaction ids, or 0 if rows have none.")
  private long keptIds = LedgerSize.USUAL_NAMES_LIMIT;

  @Option(names = "--voters", paramLabel = "N", description = "At each site.")
  private int voters = 3;

  @Option(names = "--memory", paramLabel = "GIB", description = "Of the machines that you have.")
  private int memory = 16;

  @Override
  void run(Terminal terminal) {
    Workload load = new Workload(accounts, rate, days, banks, crossing, distinct, keptIds);
    double own = share == null ? 1.0 / banks : share;
    long machineBytes = (long) (memory * GIB);
    SitePlan bank = SitePlan.ofBank(load, own, paid == null ? own : paid, voters, machineBytes);
    SitePlan hub = SitePlan.ofHub(load, voters, machineBytes);
    Columns table =
        new Columns("GiB at each of", "MACHINES", "MEMORY", "HEAP", "DISK", "DATA", "TEMPORARY");
    add(table, "the bank's voters", bank.voters());
    add(table, "the bank's workers", bank.workers());
    add(table, "the hub's voters", hub.voters());
    add(table, "the hub's workers", hub.workers());
    table.print(terminal);
    terminal.print("Memory includes the heap. Disk includes data, temporary files and headroom.");
    if (!bank.fits(machineBytes) || !hub.fits(machineBytes)) {
      terminal.print("Machines of %d GiB are too small where more memory is shown.", memory);
    }
  }

  private static void add(Columns table, String name, SitePlan.Machines each) {
    if (each.count() == 0) return;
    table.add(
        name,
        each.count(),
        size(each.memoryBytes()),
        size(each.heapBytes()),
        size(each.diskBytes()),
        size(each.dataBytes()),
        size(each.temporaryBytes()));
  }

  private static String size(long bytes) {
    return String.format(Locale.ROOT, bytes < 10 * GIB ? "%.2f" : "%.0f", bytes / GIB);
  }
}
