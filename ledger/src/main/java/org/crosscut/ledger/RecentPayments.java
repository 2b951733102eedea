package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.AccountReading.Only;
import org.crosscut.ledger.Netting.Line;
import org.crosscut.ledger.Netting.Standing;
import org.crosscut.ledger.TimedRows.End;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.ledger.trace.Statement;
import org.jspecify.annotations.Nullable;

/**
 * Finds single payments in a {@link Ledger}, up to the last entry that it has applied. Each call
 * takes a bounded time, however many an account has. It is for any thread but the log's, since it
 * reads files, and may throw {@link Unavailable}.
 */
public final class RecentPayments {
  private final Ledger ledger;
  private final ArmedAccounts armed;

  RecentPayments(Ledger ledger) {
    this.ledger = ledger;
    armed = new ArmedAccounts(ledger);
  }

  public ArmedAccounts armed() {
    return armed;
  }

  /** For how many booking days, before the newest, rows keep their times. */
  public int days() {
    return ledger.now().timed.days();
  }

  /** An id as the ledger spells it. */
  static byte[] spelled(String account) {
    byte[] text = account.getBytes(UTF_8);
    byte[] respelled = Ids.CANONICAL.respelled(text, 0, text.length);
    return respelled == null ? text : respelled;
  }

  private ToIntFunction<Accounts> own(String account) {
    return accounts -> accounts.find(ledger.members().self(), spelled(account));
  }

  /**
   * That of an account at this bank, which is empty if it is unknown.
   *
   * @param aroundEpochSecond if it has too many payments, those nearest to this are listed
   */
  public Statement statement(String account, long aroundEpochSecond) {
    String id = new String(spelled(account), UTF_8);
    return read(
            own(account),
            reading -> {
              AccountReading.Side in = reading.read(true, null, aroundEpochSecond);
              AccountReading.Side out = reading.read(false, null, aroundEpochSecond);
              return new Statement(
                  id,
                  reading.payments(true, in.lines()),
                  reading.payments(false, out.lines()),
                  in.isWhole(),
                  out.isWhole());
            })
        .orElse(new Statement(id, List.of(), List.of(), true, true));
  }

  /** What one customer of another member has paid an account here, oldest first. */
  public List<Payment> mirrors(int payerBank, int payerTag, String payee) {
    return mirrors(Only.of(new End(Role.MIRROR, payerBank, payerTag)), payee);
  }

  /** The same for those whose tags pass a test, which may be run some million times. */
  public List<Payment> mirrors(int payerBank, IntPredicate payerTags, String payee) {
    return mirrors(Only.payersAt(payerBank, payerTags), payee);
  }

  private List<Payment> mirrors(Only payer, String payee) {
    long newestFirst = (long) Integer.MAX_VALUE * Payment.DAY_SECONDS;
    return read(
            own(payee),
            reading -> reading.payments(true, reading.read(true, payer, newestFirst).lines()))
        .orElse(List.of());
  }

  /**
   * The payments that stand under an id, oldest first. There may be several, since each bank and
   * some sources and days have their own ids.
   *
   * @param payer without it, ids by account and those of what non-members paid are not found
   */
  public List<Payment> withId(String transactionId, @Nullable String payer) {
    IdSearch search = new IdSearch(ledger, transactionId);
    return search.find(payer == null ? null : spelled(payer)).stream()
        .flatMap(saved -> find(saved, search).stream())
        .distinct()
        .sorted(Payment.OLDEST_FIRST)
        .toList();
  }

  private Optional<Payment> find(IdSearch.Saved saved, IdSearch search) {
    SavedRow row = saved.row();
    boolean isIn = !row.role().knowsPayer();
    int other = row.role().isOutside() ? 0 : isIn ? row.payer() : row.payee();
    Only end = Only.of(new End(row.role(), saved.payerBank(), other));
    return read(
        accounts -> search.check(accounts, isIn ? row.payee() : row.payer()),
        reading -> {
          List<Line> lines =
              reading.read(isIn, end, (long) saved.day() * Payment.DAY_SECONDS).lines();
          Line own = lineOf(saved, lines);
          return Netting.net(lines).stream()
              .filter(standing -> standing.line().equals(own))
              .min(Comparator.comparingInt(Standing::copy))
              .map(standing -> reading.payment(isIn, standing))
              .orElse(null);
        });
  }

  /** Its own timed row, or else the sum that it is in. */
  private static @Nullable Line lineOf(IdSearch.Saved saved, List<Line> lines) {
    List<Line> ofDay = lines.stream().filter(line -> line.day() == saved.day()).toList();
    List<Line> equal =
        ofDay.stream()
            .filter(line -> line.second() != Payment.NO_TIME)
            .filter(line -> line.amount().compareTo(saved.row().amount().toBigDecimal()) == 0)
            .sorted(Comparator.comparingInt(Line::second))
            .toList();
    return equal.stream()
        .filter(line -> line.check() == saved.check())
        .findFirst()
        .or(() -> equal.stream().filter(_ -> saved.isClaim()).findFirst())
        .or(() -> ofDay.stream().filter(line -> line.second() == Payment.NO_TIME).findFirst())
        .or(() -> equal.stream().findFirst())
        .orElse(null);
  }

  /** The account's number is found outside the lock, and holds unless a sweep comes between. */
  private <T> Optional<T> read(
      ToIntFunction<Accounts> number, Function<AccountReading, @Nullable T> work) {
    LedgerState before = ledger.now();
    long numbering = before.books.accounts().numbering();
    Optional<T> result = Optional.empty();
    try {
      int account = number.applyAsInt(before.books.accounts());
      if (account >= 0) {
        int banks = ledger.members().names().size();
        try (var reading = ledger.between(state -> new AccountReading(state, account, banks))) {
          result = Optional.ofNullable(work.apply(reading));
        }
      }
    } catch (RuntimeException e) {
      if (isUnchanged(before, numbering)) throw e;
    }
    if (!isUnchanged(before, numbering)) throw renumbered();
    return result;
  }

  static Unavailable renumbered() {
    return new Unavailable("the ledger has just been restored or swept; ask again");
  }

  private boolean isUnchanged(LedgerState before, long numbering) {
    return ledger.between(
        state -> state == before && state.books.accounts().numbering() == numbering);
  }
}
