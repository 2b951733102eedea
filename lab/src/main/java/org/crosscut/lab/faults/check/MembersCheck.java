package org.crosscut.lab.faults.check;

import java.util.Set;
import java.util.TreeSet;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.protocol.Manifest;

/** Checks that each clustering has a cut for exactly the banks that admins had made members. */
record MembersCheck(History history, Rounds rounds, Findings findings) {
  void run() {
    for (Rounds.Round round : rounds.all()) {
      Manifest manifest = round.manifest();
      if (manifest == null) continue;
      Set<String> sure = new TreeSet<>(history.plan().banks());
      Set<String> possible = new TreeSet<>(sure);
      for (Fault change : history.faults()) {
        boolean begun = change.beganMillis() <= round.begunMillis();
        boolean done = change.healedMillis() <= round.askedMillis() && change.problem() == null;
        if (change.kind() == Fault.Kind.ADMISSION) {
          if (begun) possible.add(change.site());
          if (done) sure.add(change.site());
        } else if (change.kind() == Fault.Kind.DEPARTURE) {
          if (begun) sure.remove(change.site());
          if (done) possible.remove(change.site());
        }
      }
      findings.expect(
          Promise.MEMBERS,
          manifest.banks().containsAll(sure) && possible.containsAll(manifest.banks()),
          "clustering %d has cuts of %s, but needs those of %s, and may have only those of %s",
          round.id(),
          manifest.banks(),
          sure,
          possible);
    }
  }
}
