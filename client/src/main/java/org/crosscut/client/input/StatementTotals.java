package org.crosscut.client.input;

import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds a statement's entries against its summary and its balances. */
final class StatementTotals {
  private static final String ALL = "TtlNtries";
  private static final String DEBITS = "TtlDbtNtries";
  private static final String CREDITS = "TtlCdtNtries";
  private static final String NET = ALL + "/TtlNetNtry";
  private static final String BALANCES = "closing balance less its opening balance";

  /** By where the statement says them. Banks differ on whether pending entries count. */
  private final Map<String, BigDecimal> booked = new HashMap<>();

  private final Map<String, BigDecimal> listed = new HashMap<>();
  private final Set<String> currencies = new HashSet<>();

  /** That a total is one of some values. */
  private record Claim(String total, List<BigDecimal> values) {}

  /** One statement's pages so far. Each may give its own totals, or those of all. */
  static final class Pages {
    private final StatementTotals whole = new StatementTotals();
    private final List<Claim> open = new ArrayList<>();
    private long seen;
    private long last;

    /** Returns whether all pages have now passed. */
    boolean add(StatementTotals page, Element statement, Element pagination) {
      page.booked.forEach((total, more) -> whole.booked.merge(total, more, BigDecimal::add));
      page.listed.forEach((total, more) -> whole.listed.merge(total, more, BigDecimal::add));
      page.claimsOf(statement).stream().filter(claim -> !page.bearsOut(claim)).forEach(open::add);
      if (pagination.get("LastPgInd").isTrue()) last = pagination.get("PgNb").number().longValue();
      if (++seen != last) return false;
      open.forEach(whole::require);
      return true;
    }
  }

  void add(Element entry, boolean isBooked) {
    BigDecimal amount = entry.get("Amt").number();
    currencies.add(entry.get("Amt").currency);
    for (var totals : isBooked ? List.of(booked, listed) : List.of(listed)) {
      for (String group : List.of(ALL, entry.isDebit() ? DEBITS : CREDITS)) {
        totals.merge(group + "/NbOfNtries", ONE, BigDecimal::add);
        totals.merge(group + "/Sum", amount, BigDecimal::add);
      }
      totals.merge(NET, signed(entry, "Amt"), BigDecimal::add);
    }
  }

  /** For a statement that has no further pages. */
  void check(Element statement) {
    claimsOf(statement).forEach(this::require);
  }

  private List<Claim> claimsOf(Element statement) {
    List<Claim> claims = new ArrayList<>();
    Element summary = statement.get("TxsSummry");
    for (String group : List.of(ALL, DEBITS, CREDITS)) {
      for (String figure : List.of("NbOfNtries", "Sum")) {
        Element stated = summary.get(group).get(figure);
        if (!stated.text.isEmpty()) {
          claims.add(new Claim(group + "/" + figure, List.of(stated.number().abs())));
        }
      }
    }
    Element all = summary.get(ALL);
    Element net = all.get("TtlNetNtry").exists() ? all.get("TtlNetNtry") : all;
    for (String figure : List.of("Amt", "TtlNetNtryAmt")) {
      if (!net.text(figure).isEmpty()) {
        BigDecimal value = signed(net, figure);
        boolean hasSide = net.get("CdtDbtInd").exists();
        claims.add(new Claim(NET, hasSide ? List.of(value) : List.of(value, value.negate())));
      }
    }
    List<BigDecimal> changes = new ArrayList<>();
    for (Element opening : balances(statement, "OPBD", "PRCD")) {
      for (Element closing : balances(statement, "CLBD")) {
        changes.add(signed(closing, "Amt").subtract(signed(opening, "Amt")));
      }
    }
    if (!changes.isEmpty() && currencies.size() <= 1) claims.add(new Claim(BALANCES, changes));
    return claims;
  }

  /** The booked balance after the entries so far, or "" if the statement opens with none. */
  String balance(Element statement) {
    return balances(statement, "OPBD", "PRCD").stream()
        .findFirst()
        .map(opening -> signed(opening, "Amt").add(booked.getOrDefault(NET, ZERO)))
        .map(balance -> balance.stripTrailingZeros().toPlainString())
        .orElse("");
  }

  private static List<Element> balances(Element statement, String... codes) {
    return statement.all("Bal").stream()
        .filter(balance -> List.of(codes).contains(balance.get("Tp").get("CdOrPrtry").text("Cd")))
        .toList();
  }

  private static BigDecimal signed(Element holder, String amount) {
    BigDecimal value = holder.get(amount).number();
    return holder.isDebit() ? value.abs().negate() : value;
  }

  /** Some banks give the net amount as the sum of all entries. */
  private boolean bearsOut(Claim claim) {
    boolean ofBalances = claim.total.equals(BALANCES);
    for (var totals : ofBalances ? List.of(booked) : List.of(booked, listed)) {
      for (BigDecimal value : claim.values) {
        if (value.compareTo(totalOf(claim, totals)) == 0
            || (claim.total.equals(ALL + "/Sum")
                && value.compareTo(totals.getOrDefault(NET, ZERO).abs()) == 0)) {
          return true;
        }
      }
    }
    return false;
  }

  private static BigDecimal totalOf(Claim claim, Map<String, BigDecimal> totals) {
    return totals.getOrDefault(claim.total.equals(BALANCES) ? NET : claim.total, ZERO);
  }

  private void require(Claim claim) {
    if (!bearsOut(claim)) {
      throw Message.contradiction(
          "the statement's " + claim.total, claim.values.getFirst(), totalOf(claim, booked));
    }
  }
}
