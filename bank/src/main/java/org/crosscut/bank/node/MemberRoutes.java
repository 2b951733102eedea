package org.crosscut.bank.node;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Function;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.rows.Cells;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.CandidateRoutes;
import org.crosscut.site.http.ServedClusterings;

/** The calls that name this bank's members of ring candidates. */
record MemberRoutes(
    String bank,
    ServedClusterings servedClusterings,
    Function<ServedClusterings.Picked, LabelTable> tables) {
  private record Pair(String from, String to, float weight) {}

  private record Members(long clustering, boolean stale, List<String> accounts, List<Pair> pairs) {}

  void add(Api api) {
    api.get(CandidateRoutes.PATH + "/members", Api.ANALYSIS, Action.READ_MEMBERS, this::ofOne);
    api.get(
        ServedClusterings.PATH + "/members", Api.ANALYSIS, Action.DOWNLOAD_MEMBERS, this::ofAll);
  }

  private void ofOne(Context request) {
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    List<Candidate> candidates = servedClusterings.outcome(picked.clustering()).candidates();
    Candidate candidate = candidates.get(CandidateRoutes.rank(request, candidates) - 1);
    LabelTable.Ring ring = tables.apply(picked).ring(candidate.group());
    List<String> accounts = ring.members().stream().map(LabelTable.Label::account).toList();
    List<Pair> pairs =
        ring.pairs().stream()
            .map(
                pair -> new Pair(accounts.get(pair.from()), accounts.get(pair.to()), pair.weight()))
            .toList();
    Api.json(request, new Members(picked.id(), picked.stale(), accounts, pairs));
  }

  private void ofAll(Context request) {
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    List<Candidate> candidates = servedClusterings.outcome(picked.clustering()).candidates();
    LabelTable table = tables.apply(picked);
    Api.csv(request, out -> writeCsv(candidates, table, out));
  }

  private void writeCsv(List<Candidate> candidates, LabelTable table, OutputStream out)
      throws IOException {
    CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    csv.writeRecord("bank", "account", "candidate");
    for (int rank = 1; rank <= candidates.size(); rank++) {
      for (LabelTable.Label member : table.ring(candidates.get(rank - 1).group()).members()) {
        csv.writeRecord(bank, Cells.inert(member.account()), Integer.toString(rank));
      }
    }
    csv.flush();
  }
}
