package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.store.Decimal;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' batches into a bank's log. Any number of threads may submit at once, and each does
 * its own parsing, so the one thread that applies the log has little left to do.
 */
public final class Intake {
  public static final int MAX_BATCH_BYTES = 4_000_000;
  public static final int MAX_LINE_CHARS = 65_536;
  public static final int MAX_ACCOUNT_BYTES = Ids.MAX_BYTES;
  public static final int MAX_KEY_CHARS = 255;

  /** Batches in progress may hold this much CSV; more are turned away before they are parsed. */
  static final int ROOM_BYTES = 48_000_000;

  /** A small batch counts as this large, which bounds the number of waiting threads. */
  private static final int LEAST_CHARGE_BYTES = 8_000;

  private final Members members;
  private final GroupCommit log;

  /** For batches that a full log will refuse, which must not take others with them. */
  private final GroupCommit apart;

  private final Semaphore room = new Semaphore(ROOM_BYTES);
  private volatile Function<Batch, @Nullable Verdict> saved = _ -> null;
  private volatile BooleanSupplier full = () -> false;
  private volatile Predicate<Batch> addsAccounts = _ -> true;
  private volatile Predicate<byte[]> storedBefore = _ -> false;
  private volatile BooleanSupplier lacksCurrency = () -> false;
  private volatile Runnable catchUp = () -> {};
  private volatile Consumer<String> agree = _ -> {};

  /** {@code append} commits an entry and yields what {@link Ledger#apply} returned for it. */
  public Intake(List<String> banks, int bank, Function<byte[], CompletableFuture<byte[]>> append) {
    this(banks, bank, append, () -> Stamp.at(System.currentTimeMillis()));
  }

  /** Keys and the window age only by what {@code clock} says, which is {@link Ledger#stamp}. */
  public Intake(
      List<String> banks,
      int bank,
      Function<byte[], CompletableFuture<byte[]>> append,
      Supplier<Stamp> clock) {
    members = new Members(banks, bank);
    log = new GroupCommit(append, clock);
    apart = new GroupCommit(append, clock);
  }

  /**
   * While the log is too {@code full} for new accounts, a key that has saved a batch still gets its
   * receipt. So does one whose batch an earlier release saved and this one would refuse.
   */
  public void replayFrom(Ledger ledger, BooleanSupplier full) {
    this.full = full;
    saved = ledger::find;
    addsAccounts = ledger::addsAccounts;
    storedBefore = ledger::storedBefore;
    lacksCurrency = () -> ledger.provenance().currency().isEmpty();
  }

  /** Has a refusal wait until the ledger knows the keys that were saved before this node began. */
  public void beforeRefusing(Runnable catchUp) {
    this.catchUp = catchUp;
  }

  /**
   * Has each new batch that names a currency wait for {@code agree}, which returns once the ledger
   * has the cluster's, whichever that is, or throws {@link Unavailable}.
   */
  public void agreeOnCurrency(Consumer<String> agree) {
    this.agree = agree;
  }

  /** Why an account id would be refused, as the end of a sentence about it; empty if it is fine. */
  public static Optional<String> accountProblem(String id) {
    // A character is at most three bytes, so a short id need not be encoded to tell.
    int bytes = 3 * id.length() <= MAX_ACCOUNT_BYTES ? id.length() : id.getBytes(UTF_8).length;
    return Optional.ofNullable(BatchParser.accountProblem(bytes));
  }

  /** Why an amount would be refused, as the end of a sentence about it; empty if it is fine. */
  public static Optional<String> amountProblem(String amount) {
    return Optional.ofNullable(Amounts.read(amount, new Decimal()));
  }

  /** Submits a batch that comes with no {@link Terms}. */
  public Receipt submit(String key, byte[] csv) {
    return submit(key, csv, Terms.NONE);
  }

  /**
   * Saves all of a batch or none of it, and returns once it is committed. The same key and body
   * again give the same receipt and save nothing.
   *
   * @throws BadBatch if the key or a row is wrong, or it names another currency
   * @throws TooLarge if the batch is over {@link #MAX_BATCH_BYTES}
   * @throws KeyConflict if the key has saved another body
   * @throws Unavailable if the node is overloaded or the log fails; the batch may yet be saved
   */
  public Receipt submit(String key, byte[] csv, Terms terms) {
    return submit(key, csv, terms, new byte[0]);
  }

  /**
   * The same, for a part of a load that comes with encoded {@link Marks}.
   *
   * @throws LoadsChanged if their basis no longer holds
   */
  public Receipt submit(String key, byte[] csv, Terms terms, byte[] marks) {
    if (key.isBlank() || key.length() > MAX_KEY_CHARS) {
      throw new BadBatch(
          "a batch needs an Idempotency-Key of 1 to " + MAX_KEY_CHARS + " characters");
    }
    if (csv.length + marks.length > MAX_BATCH_BYTES) {
      throw new TooLarge();
    }
    if (marks.length > 0) {
      if (terms.part() == null) {
        throw new BadBatch("only a part of a load has marks");
      }
      Marks.check(marks, terms.part());
    }
    int charge = Math.max(csv.length + marks.length, LEAST_CHARGE_BYTES);
    if (!room.tryAcquire(charge)) {
      throw new Unavailable("too many batches are in progress; send this one again shortly");
    }
    try {
      Batch batch;
      try {
        batch = BatchParser.parse(members, key, csv, terms, storedBefore);
        batch = marks.length == 0 ? batch : batch.withMarks(marks);
      } catch (BadBatch bad) {
        catchUp.run();
        Batch unread = BatchParser.unread(key, csv, terms);
        Verdict earlier = saved.apply(unread);
        if (earlier == null || earlier.bodyDigest() != unread.bodyDigest()) {
          throw bad;
        }
        return earlier.receipt();
      }
      Verdict known = full.getAsBoolean() ? saved.apply(batch) : null;
      String currency = Origin.of(batch).currency();
      if (!currency.isEmpty() && lacksCurrency.getAsBoolean() && saved.apply(batch) == null) {
        agree.accept(currency);
      }
      GroupCommit way = full.getAsBoolean() && addsAccounts.test(batch) ? apart : log;
      Verdict verdict = known != null ? known : way.commit(batch.encode());
      if (verdict.objection().equals(LoadsChanged.WHY)) {
        throw new LoadsChanged();
      }
      if (!verdict.objection().isEmpty()) {
        throw new BadBatch(verdict.objection());
      }
      if (verdict.bodyDigest() != batch.bodyDigest()) {
        throw new KeyConflict(verdict.receipt().position());
      }
      return verdict.receipt();
    } finally {
      room.release(charge);
    }
  }
}
