package org.crosscut.bank.node;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.javalin.http.Context;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.rows.Cells;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.CandidateRoutes;
import org.crosscut.site.http.Dismissals.Lead;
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
      @Nullable List<String> left,
      @Nullable List<CaseFile.LeftBehind> leftBehind) {}

  /**
   * What a candidate is compared with: itself when it was last listed or, if it was asked for by
   * the id of a ring that has merged into it, that ring.
   *
   * @param id empty before release 0.3
   * @param members at this bank then; null if it is new, or the clustering that had them is gone
   * @param joined since then, at all banks, as is {@code left}
   */
  private record Before(String id, @Nullable Set<String> members, long joined, long left) {}

  /** The candidate that a request names. */
  private record Asked(Picked picked, int rank, Before before, boolean hasAmounts, CaseFile file) {
    /** Whether so many accounts moved, and the clustering that would say which is gone. */
    boolean cannotName(long moved) {
      return moved > 0 && before.members == null;
    }

    /** Every row says where it is from, since a case's files outlive the clustering. */
    List<String> row(List<String> cells, String ring) {
      return Stream.concat(
              cells.stream(), Stream.of(Long.toString(picked.id()), Integer.toString(rank), ring))
          .toList();
    }

    List<String> row(List<String> cells) {
      return row(cells, before.id);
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
    return asked(request, request.pathParam("rank"));
  }

  private Asked asked(Context request, String named) {
    Picked picked = servedClusterings.pick(request);
    Outcome outcome = servedClusterings.outcome(picked.clustering());
    int rank = CandidateRoutes.rank(request, outcome);
    Candidate candidate = outcome.candidates().get(rank - 1);
    List<Listing> absorbed = outcome.trail(rank).map(outcome::mergedInto).orElse(List.of());
    int place = picked.banks().indexOf(bank);
    Optional<Listing> former =
        absorbed.stream().filter(ring -> ring.trail().id().equalsIgnoreCase(named)).findAny();
    Before before =
        former
            .map(ring -> before(ring, candidate, place))
            .orElseGet(() -> before(outcome, rank, place));
    Map<String, String> merged = new HashMap<>();
    for (Listing ring : absorbed) {
      if (former.isPresent() || ring.round() != outcome.lineage().since()) continue;
      membersIn(ring.round(), ring.rank())
          .ifPresent(members -> members.forEach(id -> merged.put(id, ring.trail().id())));
    }
    return tables.read(
        LabelTables.nameIn(picked.clustering()),
        table -> {
          CaseFile file = caseFile(picked, table, candidate, before.members, merged);
          return new Asked(picked, rank, before, table.hasAmounts(), file);
        });
  }

  private Before before(Outcome outcome, int rank, int place) {
    Trail trail = outcome.trail(rank).orElse(null);
    if (trail == null) return new Before("", null, 0, 0);
    if (trail.change() == Trail.Change.NEW) return new Before(trail.id(), null, 0, 0);
    Set<String> members =
        outcome.hadAccountsAt(rank, place).orElse(true)
            ? membersIn(outcome.earlierRound(trail), trail.earlierRank()).orElse(null)
            : Set.of();
    return new Before(trail.id(), members, trail.joined(), trail.left());
  }

  private Before before(Listing ring, Candidate heir, int place) {
    return new Before(
        ring.trail().id(),
        ring.accountsAt(place) > 0 ? membersIn(ring.round(), ring.rank()).orElse(null) : Set.of(),
        heir.accounts() - ring.accounts() + ring.lost(),
        ring.lost());
  }

  private CaseFile caseFile(
      Picked picked,
      LabelTable table,
      Candidate candidate,
      @Nullable Set<String> earlier,
      Map<String, String> merged) {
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
    // A case has the candidate's own id and row, whichever id has led to it.
    Asked asked = asked(request, "");
    Outcome outcome = servedClusterings.outcome(asked.picked.clustering());
    Lead lead = Lead.ring(outcome.trail(asked.rank).orElseThrow(DeskRoutes::noIds));
    return new CaseRoutes.Subject(
        asked.picked,
        lead,
        CandidateRoutes.listing(asked.picked, outcome, asked.rank),
        evidence(asked));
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
        file.left(),
        file.leftBehind().isEmpty() ? null : file.leftBehind());
  }

  private void membersCsv(Context request) {
    Asked asked = asked(request);
    List<String> joined = Objects.requireNonNullElse(asked.file.joined(), List.of());
    List<String> left = Objects.requireNonNullElse(asked.file.left(), List.of());
    String stayed = asked.cannotName(asked.before.joined) ? "member_or_joined" : "member";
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
            left.stream().map(id -> formerMember(id, "left")),
            asked.cannotName(asked.before.left)
                ? Stream.of(formerMember(null, "left_unknown"))
                : Stream.empty());
    Stream<List<String>> leftBehind =
        asked.file.leftBehind().stream()
            .map(one -> asked.row(formerMember(one.account(), "left_behind"), one.ring()));
    send(
        request,
        "bank,account,status,paid_here,received_here,paid_abroad,received_abroad",
        Stream.concat(Stream.concat(members, former).map(asked::row), leftBehind));
  }

  private List<String> formerMember(@Nullable String account, String status) {
    return List.of(bank, cell(account), status, "", "", "", "");
  }

  private void paymentsCsv(Context request) {
    Asked asked = asked(request);
    if (!asked.hasAmounts) {
      throw new ApiError(404, "a release before 0.3 stored this clustering, with no amounts");
    }
    send(request, PAYMENT, asked.file.payments().stream().map(MemberRoutes::cells).map(asked::row));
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
                    .map(candidate -> caseFile(picked, table, candidate, null, Map.of()).payments())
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

  private static void send(Context request, String header, Stream<List<String>> rows) {
    csv(request, header + ",clustering,candidate,ring", csv -> rows.forEach(csv::writeRecord));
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
