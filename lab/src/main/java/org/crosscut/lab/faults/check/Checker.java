package org.crosscut.lab.faults.check;

import java.io.IOException;
import org.crosscut.client.Reporter;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Workload;

/** Holds a history to every promise. */
public final class Checker {
  private Checker() {}

  public static Findings check(History history, Reporter reporter) throws IOException {
    Findings findings = new Findings();
    Workload workload = new Workload(history.plan());
    Receipts receipts = new Receipts(history);
    Rounds rounds = new Rounds(history);
    new Figures(history, receipts, rounds, findings).add();
    new SavedCheck(history, workload, receipts, rounds, findings).run();
    new ExportCheck(history, new Snapshots(workload, receipts), findings)
        .run(rounds.manifests(), reporter);
    new ReadCheck(history, workload, rounds, findings).run();
    new MembersCheck(history, rounds, findings).run();
    new OneHubCheck(history, findings).run();
    new ReleasesCheck(history, rounds, findings).run();
    new StaleCheck(history, rounds, findings).run();
    new ServingCheck(history, rounds, findings).run();
    new MeterCheck(history, rounds, findings).run();
    new RecoveryCheck(history, receipts, rounds, findings).run();
    new StuckCheck(history, rounds, findings).run();
    new ContainmentCheck(history, rounds, findings).run();
    new PrivacyCheck(history, findings).run();
    return findings;
  }
}
