package org.crosscut.bank.node;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.javalin.http.Context;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.rows.Cells;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.CandidateRoutes;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.ServedClusterings.Picked;
import org.jspecify.annotations.Nullable;

/** The calls that name this bank's members of ring candidates. */
record MemberRoutes(String bank, ServedClusterings servedClusterings, LabelTables tables) {
  private static final String PAYMENT =
      "from_bank,from_account,to_bank,to_account,amount,transfers";

  private record Pair(String from, String to, float weight) {}

  private record Members(
      long clustering,
      boolean stale,
      List<String> accounts,
      List<Pair> pairs,
      @Nullable List<CaseFile.Totals> totals,
      @Nullable List<CaseFile.Payment> payments,
      @Nullable List<String> joined,
      @Nullable List<String> left) {}

  /** The candidate that a request names. Releases before 0.3 kept no trail. */
  private record Asked(
      Picked picked, int rank, @Nullable Trail trail, boolean hasAmounts, CaseFile file) {
    String id() {
      return trail == null ? "" : trail.id();
    }

    /** Whether some accounts moved, and the clustering that would say which is gone. */
    boolean cannotName(ToIntFunction<Trail> moved) {
      return trail != null && moved.applyAsInt(trail) > 0 && file.earlier() == null;
    }
  }

  void add(Api api, CaseRoutes cases) {
    String one = CandidateRoutes.PATH;
    cases.addPin(api, one, this::subject);
    api.get(one + "/members", Api.ANALYSIS, Action.READ_MEMBERS, this::ofOne);
    api.get(one + "/members.csv", Api.ANALYSIS, Action.DOWNLOAD_MEMBERS, this::membersCsv);
    api.get(one + "/payments.csv", Api.ANALYSIS, Action.DOWNLOAD_MEMBERS, this::paymentsCsv);
    api.get(
        ServedClusterings.PATH + "/members", Api.ANALYSIS, Action.DOWNLOAD_MEMBERS, this::ofAll);
    api.get(
        ServedClusterings.PATH + "/payments",
        Api.ANALYSIS,
        Action.DOWNLOAD_MEMBERS,
        this::allPayments);
  }

  private Asked asked(Context request) {
    Picked picked = servedClusterings.pick(request);
    Outcome outcome = servedClusterings.outcome(picked.clustering());
    int rank = CandidateRoutes.rank(request, outcome);
    Candidate candidate = outcome.candidates().get(rank - 1);
    Optional<Trail> trail = outcome.trail(rank);
    Set<String> earlier =
        trail
            .filter(t -> t.change() != Trail.Change.NEW)
            .flatMap(t -> membersIn(outcome.earlierRound(t), t.earlierRank()))
            .orElse(null);
    String named = request.pathParam("rank");
    Set<String> merged =
        trail.map(outcome::mergedInto).orElse(List.of()).stream()
            .filter(ring ->
                ring.round() == outcome.lineage().since()
                    || ring.trail().id().equalsIgnoreCase(named))
            .flatMap(ring -> membersIn(ring.round(), ring.rank()).orElse(Set.of()).stream())
            .collect(Collectors.toSet());
    return tables.read(
        LabelTables.nameIn(picked.clustering()),
        table -> {
          CaseFile file = caseFile(picked, table, candidate, earlier, merged);
          return new Asked(picked, rank, trail.orElse(null), table.hasAmounts(), file);
        });
  }

  private CaseFile caseFile(
      Picked picked,
      LabelTable table,
      Candidate candidate,
      @Nullable Set<String> earlier,
      Set<String> merged) {
    List<String> banks = picked.banks();
    Membership members = servedClusterings.members();
    Set<Integer> others =
        IntStream.range(0, candidate.accountsByBank().size())
            .filter(b -> candidate.accountsByBank().get(b) > 0 && !banks.get(b).equals(bank))
            .mapToObj(place -> members.numberOf(banks.get(place)))
            .collect(Collectors.toSet());
    return new CaseFile(
        bank, members.everyName(), others, table.ring(candidate.group()), earlier, merged);
  }

  /** Read from the earlier clustering, so that no id outlasts the time for which that is kept. */
  private Optional<Set<String>> membersIn(long round, int rank) {
    return servedClusterings
        .kept(round)
        .map(earlier -> {
          Candidate was = servedClusterings.outcome(earlier).candidates().get(rank - 1);
          return members(earlier, was).stream()
              .map(LabelTable.Label::account)
              .collect(Collectors.toSet());
        });
  }

  private List<LabelTable.Label> members(Clustering clustering, Candidate candidate) {
    return tables.read(
        LabelTables.nameIn(clustering), table -> table.ring(candidate.group()).members());
  }

  private void ofOne(Context request) {
    Api.json(request, evidence(asked(request)));
  }

  private CaseRoutes.Subject subject(Context request) {
    Asked asked = asked(request);
    Outcome outcome = servedClusterings.outcome(asked.picked.clustering());
    return new CaseRoutes.Subject(
        asked.picked, CandidateRoutes.listing(asked.picked, outcome, asked.rank), evidence(asked));
  }

  private static Members evidence(Asked asked) {
    CaseFile file = asked.file;
    List<String> accounts = file.accounts();
    List<Pair> pairs =
        file.ring().pairs().stream()
            .map(
                pair -> new Pair(accounts.get(pair.from()), accounts.get(pair.to()), pair.weight()))
            .toList();
    return new Members(
        asked.picked.id(),
        asked.picked.stale(),
        accounts,
        pairs,
        asked.hasAmounts ? file.totals() : null,
        asked.hasAmounts ? file.payments() : null,
        file.joined(),
        file.left());
  }

  private void membersCsv(Context request) {
    Asked asked = asked(request);
    List<String> joined = Objects.requireNonNullElse(asked.file.joined(), List.of());
    List<String> left = Objects.requireNonNullElse(asked.file.left(), List.of());
    String stayed = asked.cannotName(Trail::joined) ? "member_or_joined" : "member";
    Function<@Nullable BigDecimal, String> money = amount -> asked.hasAmounts ? cell(amount) : "";
    Stream<List<String>> members =
        asked.file.totals().stream()
            .map(member ->
                List.of(
                    bank,
                    cell(member.account()),
                    joined.contains(member.account()) ? "joined" : stayed,
                    money.apply(member.paidHere()),
                    money.apply(member.receivedHere()),
                    money.apply(member.paidAbroad()),
                    money.apply(member.receivedAbroad())));
    Stream<List<String>> former =
        Stream.concat(
            left.stream().map(id -> List.of(bank, cell(id), "left", "", "", "", "")),
            asked.cannotName(Trail::left)
                ? Stream.of(List.of(bank, "", "left_unknown", "", "", "", ""))
                : Stream.empty());
    send(
        request,
        asked,
        "bank,account,status,paid_here,received_here,paid_abroad,received_abroad",
        Stream.concat(members, former));
  }

  private void paymentsCsv(Context request) {
    Asked asked = asked(request);
    if (!asked.hasAmounts) {
      throw new ApiError(404, "a release before 0.3 stored this clustering, with no amounts");
    }
    send(request, asked, PAYMENT, asked.file.payments().stream().map(MemberRoutes::cells));
  }

  /** A clustering of a release before 0.3 has none. */
  private void allPayments(Context request) {
    Picked picked = servedClusterings.pick(request);
    Clustering clustering = picked.clustering();
    List<Candidate> candidates = servedClusterings.outcome(clustering).candidates();
    List<List<CaseFile.Payment>> payments =
        tables.read(
            LabelTables.nameIn(clustering),
            table ->
                candidates.stream()
                    .filter(_ -> table.hasAmounts())
                    .map(candidate -> caseFile(picked, table, candidate, null, Set.of()).payments())
                    .toList());
    csv(
        request,
        "bank," + PAYMENT + ",candidate",
        csv -> {
          for (int rank = 1; rank <= payments.size(); rank++) {
            for (CaseFile.Payment payment : payments.get(rank - 1)) {
              csv.writeRecord(
                  Stream.of(List.of(bank), cells(payment), List.of(Integer.toString(rank)))
                      .flatMap(List::stream)
                      .toList());
            }
          }
        });
  }

  private static List<String> cells(CaseFile.Payment payment) {
    return List.of(
        payment.fromBank(),
        cell(payment.fromAccount()),
        payment.toBank(),
        cell(payment.toAccount()),
        cell(payment.amount()),
        Objects.toString(payment.transfers(), ""));
  }

  private static String cell(@Nullable BigDecimal amount) {
    return amount == null ? "" : amount.toPlainString();
  }

  static String cell(@Nullable String account) {
    return account == null ? "" : Cells.inert(account);
  }

  /** Every row says where it is from, since a case's files outlive the clustering. */
  private static void send(Context request, Asked asked, String header, Stream<List<String>> rows) {
    List<String> source =
        List.of(Long.toString(asked.picked.id()), Integer.toString(asked.rank), asked.id());
    csv(
        request,
        header + ",clustering,candidate,ring",
        csv ->
            rows.forEach(
                row -> csv.writeRecord(Stream.of(row, source).flatMap(List::stream).toList())));
  }

  private void ofAll(Context request) {
    Clustering clustering = servedClusterings.pick(request).clustering();
    List<Candidate> candidates = servedClusterings.outcome(clustering).candidates();
    List<List<LabelTable.Label>> members =
        candidates.stream().map(candidate -> members(clustering, candidate)).toList();
    csv(
        request,
        "bank,account,candidate",
        csv -> {
          for (int rank = 1; rank <= candidates.size(); rank++) {
            for (LabelTable.Label member : members.get(rank - 1)) {
              csv.writeRecord(bank, cell(member.account()), Integer.toString(rank));
            }
          }
        });
  }

  static void csv(Context request, String header, Consumer<CsvWriter> rows) {
    Api.csv(
        request,
        out -> {
          CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
          csv.writeRecord(header.split(",", -1));
          rows.accept(csv);
          csv.flush();
        });
  }
}
