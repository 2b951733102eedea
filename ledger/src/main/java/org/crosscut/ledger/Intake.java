package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.BatchParser.Parsed;
import org.crosscut.ledger.Recovery.Turn;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Profile;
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

  static final String BUSY = "too many batches are in progress; send this one again shortly";

  /** A batch is copied several times on its way through the log, and its decision is larger yet. */
  private static final int HEAP_BYTES_A_BYTE_OF_CSV = 24;

  private static final int MAX_PROFILE_CHARS = 1 << 18;

  private static final Set<String> PLAIN_COLUMNS =
      Set.of(
          "from_bank",
          "from_account",
          "to_bank",
          "to_account",
          "amount",
          "currency",
          "booking_date",
          "transaction_id",
          "version");

  private final Ledger ledger;
  private final GroupCommit log;
  private final Semaphore room = new Semaphore(ROOM_BYTES);
  private final HeapShare heap = new HeapShare(HEAP_BYTES_A_BYTE_OF_CSV);
  private final ColdStart coldStart = new ColdStart();

  private volatile BooleanSupplier mayChange = () -> true;
  private volatile Runnable catchUp = () -> {};
  private volatile Runnable confirmMembers = () -> {};
  private volatile Consumer<String> agree = _ -> {};

  /**
   * @param ledger this node's copy, which may be behind the log
   * @param append commits an entry and yields what {@link Ledger#apply} returned for it
   */
  public Intake(Ledger ledger, Function<byte[], CompletableFuture<byte[]>> append) {
    this.ledger = ledger;
    log = new GroupCommit(append, ledger::stamp);
  }

  /**
   * Has changes, row keys and times of day wait until the site's level allows {@link
   * Levels#FOURTH}.
   */
  public void takeChangesOnce(BooleanSupplier allowed) {
    this.mayChange = allowed;
  }

  private void requireLevelOfChanges() {
    if (mayChange.getAsBoolean()) return;
    throw new Unavailable(
        ("a change stream needs level %d. Upgrade all of this bank's nodes, end any hold on its level,"
                + " declare the source's row_key, and send this again")
            .formatted(Levels.FOURTH));
  }

  /** Has a batch that seems wrong wait until the ledger knows the latest keys and profiles. */
  public void beforeRefusing(Runnable catchUp) {
    this.catchUp = catchUp;
  }

  /**
   * Has a batch that may name non-members wait for {@code confirm}, which throws {@link
   * Unavailable} if the ledger may have missed a newcomer.
   */
  public void beforeOutsiders(Runnable confirm) {
    this.confirmMembers = confirm;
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
    return Optional.ofNullable(AccountId.problem(bytes));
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
   * @throws BadBatch if the key or a row is wrong
   * @throws TooLarge if the batch is over {@link #MAX_BATCH_BYTES}
   * @throws Refused if it does not fit what is saved
   * @throws Unavailable if the node is overloaded or the log fails; the batch may yet be saved
   */
  public Receipt submit(String key, byte[] csv, Terms terms) {
    if (key.isBlank() || key.length() > MAX_KEY_CHARS) {
      throw new BadBatch(
          "a batch needs an Idempotency-Key of 1 to " + MAX_KEY_CHARS + " characters");
    }
    return withRoom(csv, () -> save(key, csv, terms));
  }

  /**
   * Decides a batch as {@link #submit} would, by this node's ledger, and saves nothing.
   *
   * @param checkReversals whether to fill {@link Preview#unmatched}, which reads the sums
   */
  public Preview preview(byte[] csv, Terms terms, boolean checkReversals) {
    return withRoom(
        csv,
        () -> {
          Parsed parsed = parse("", csv, terms, null);
          Preview preview = DryRun.of(ledger, parsed, checkReversals);

          return preview;
        });
  }

  /** For a saved batch that comes in a replay: puts back what that has undone of it. */
  public void putBack(String key, byte[] csv, Terms terms) {
    catchUp.run();
    byte[] second = Turns.outOfTurn(RowNames.ofKey(key));
    String once = "\n" + HexFormat.of().formatHex(second);
    boolean wasOutOfTurn = ledger.find(second) != null;
    if (wasOutOfTurn && ledger.find(RowNames.ofKey(once)) == null) {
      var _ = submit(once, csv, terms.during(new Recovery(Turn.AGAIN, false)));
    } else if (wasOutOfTurn || ledger.find(Turns.inReplay(RowNames.ofKey(key))) != null) {
      var _ =
          submit("\n" + UUID.randomUUID(), csv, terms.during(new Recovery(Turn.ONCE_MORE, false)));
    }
  }

  /** For a new key whose batch may first have been sent before its source's last declaration. */
  public void refuseIfFormerProfileSavesMore(String key, byte[] csv, Terms terms) {
    if (terms.file() != null || ledger.find(RowNames.ofKey(key)) != null) return;
    Sources.Stored now = ledger.source(terms.source());
    int payments = payments(csv, terms, now);
    if (payments >= 0 && payments(csv, terms, now.former()) > payments) {
      throw new Refused(
          Refusal.of(
              Refusal.ORDER,
              "this source was declared again after a restore, and now skips rows of this batch that were"
                  + " payments before. Declare it as it was when the batch was first sent. If it is so"
                  + " already, send the header In-Order: true"));
    }
  }

  /** By that profile, or -1 if it cannot read the batch. */
  private int payments(byte[] csv, Terms terms, Sources.Stored profile) {
    try {
      return withRoom(
          csv,
          () ->
              BatchParser.parse(ledger.members(), true, "", csv, terms, profile, null)
                  .batch()
                  .payments());
    } catch (BadBatch _) {
      return -1;
    }
  }

  /** Whether rows that another batch has saved would be saved again: only a new key names them. */
  public boolean takesAllAsNew(String key, byte[] csv, Terms terms) {
    return ledger.find(RowNames.ofKey(key)) == null
        && withRoom(csv, () -> parse(key, csv, terms, null).batch().way().equals(Way.KEYS));
  }

  /**
   * Keeps a source's profile in the log, in place of any that it had, and returns it as it is kept.
   *
   * @throws BadBatch if the name or the JSON is wrong
   */
  public String declare(String source, String json) {
    if (json.length() > MAX_PROFILE_CHARS) {
      throw new BadBatch("a profile has at most " + MAX_PROFILE_CHARS + " characters");
    }
    Profile profile = Terms.profile(json);
    if (profile.sequence() != null) {
      throw new BadBatch("a sequence numbers one export, so it is given with that, and not stored");
    }
    if (!profile.rowKey().isEmpty()) requireLevelOfChanges();
    String kept = profile.toJson();
    log.commit(new Entry.Source(Terms.sourceName(source), kept, profile.disjointFrom()).encode());
    return kept;
  }

  /** Has every voter know a fact for a week. It is an empty batch's key, which any level takes. */
  public void note(String fact) {
    if (log.commit(Batch.empty(keyOf(fact), ledger.members()).encode())
        instanceof Verdict.Unsaved(Refusal refusal)) {
      throw new Unavailable(refusal.detail() + "; send this again");
    }
  }

  /** By this node's ledger. */
  public boolean isNoted(String fact) {
    return ledger.find(keyOf(fact)) != null;
  }

  /** No header can hold a line's end. */
  private static byte[] keyOf(String fact) {
    return RowNames.ofKey("\n" + fact);
  }

  /** Whether a batch has only columns that need no profile, and no minus. */
  public static boolean speaksForItself(byte[] csv) {
    CsvScanner row = new CsvScanner(csv);
    if (!row.next()) return true;
    List<String> header = IntStream.range(0, row.fields()).mapToObj(row::text).toList();
    int amount = header.indexOf("amount");
    boolean plain = PLAIN_COLUMNS.containsAll(header);
    while (plain && row.next()) plain = !row.bare(amount).startsWith("-");
    return plain;
  }

  /** Gives the ledger this currency, unless it has one. */
  public void adoptCurrency(String code) {
    log.commit(new Entry.Currency(code).encode());
  }

  /** Sets how many names of rows the ledger keeps beyond those of the last three days. */
  public void limitNames(long names) {
    if (names < 0) {
      throw new BadBatch("the limit on names cannot be negative");
    }
    log.commit(new Entry.Limit(names).encode());
  }

  /** Sets for how many booking days, before the newest, rows keep their times. 0 keeps none. */
  public void keepTimes(int days) {
    if (days < 0 || days > TimedRows.MOST_DAYS) {
      throw new BadBatch("times of day are kept for 0 to " + TimedRows.MOST_DAYS + " days");
    }
    if (!mayChange.getAsBoolean()) {
      throw new Unavailable("times of day are kept from level " + Levels.FOURTH + " on");
    }
    log.commit(new Entry.TimedDays(days).encode());
  }

  private <T> T withRoom(byte[] csv, Supplier<T> work) {
    if (csv.length > MAX_BATCH_BYTES) {
      throw new TooLarge();
    }
    int charge = Math.max(csv.length, LEAST_CHARGE_BYTES);
    if (!room.tryAcquire(charge)) {
      throw new Unavailable(BUSY);
    }
    try (var _ = heap.take(csv.length)) {
      return work.get();
    } finally {
      room.release(charge);
    }
  }

  /** The ledger may be behind, so a batch is not judged by a profile or members that may be old. */
  private Receipt save(String key, byte[] csv, Terms terms) {
    Rules rules = rulesFor(terms);
    try {
      return commit(key, csv, terms);
    } catch (BadBatch bad) {
      catchUp.run();
      // It may have been saved under another profile, or by an earlier release.
      Verdict.Saved earlier = ledger.find(RowNames.ofKey(key));
      if (earlier != null && earlier.bodyDigest() == RowNames.ofBody(csv)) {
        return earlier.receipt();
      }
      if (rulesFor(terms).equals(rules)) throw bad;
    } catch (Refused refused) {
      if (!refused.refusal().cause().equals(Refusal.STALE_RULES)) throw refused;
      catchUp.run();
      if (rulesFor(terms).equals(rules)) {
        throw new Unavailable(refused.refusal().detail() + ", and this node has yet to hear how");
      }
    }
    return save(key, csv, terms);
  }

  private record Rules(long profileAt, Members members) {}

  private Rules rulesFor(Terms terms) {
    return new Rules(ledger.source(terms.source()).position(), ledger.members());
  }

  private Parsed parse(String key, byte[] csv, Terms terms, @Nullable KnownAccounts known) {
    Sources.Stored source = ledger.source(terms.source());
    if (source.position() == 0
        && terms.file() == null
        && !terms.source().equals(Terms.DEFAULT_SOURCE)
        && (!terms.hasProfile()
            || ledger.profiles().keySet().stream().anyMatch(terms.source()::equalsIgnoreCase))) {
      throw new BadBatch(
          "no source is called %1$s. Declare it with PUT /v1/sources/%1$s"
              .formatted(terms.source()));
    }
    if (source.profile().outsiders() || terms.declared().outsiders()) confirmMembers.run();
    if (terms.banks() > ledger.members().names().size()) catchUp.run();
    Members members = ledger.members();
    if (terms.banks() > 0 && terms.banks() != members.names().size()) {
      throw new Refused(
          Refusal.of(
              Refusal.STALE_BASIS, "this batch was read by other members than the bank has"));
    }
    try {
      Parsed parsed =
          coldStart.parse(
              csv.length, () -> BatchParser.parse(members, true, key, csv, terms, source, known));
      if (parsed.batch().way().isKeyed()) requireLevelOfChanges();
      return mayChange.getAsBoolean() ? parsed : parsed.withoutTimes();
    } catch (BadBatch bad) {
      // Until then no key can be declared, and a feed must not give its batch up.
      if (bad.lacksRowKey()) requireLevelOfChanges();
      throw bad;
    }
  }

  private Receipt commit(String key, byte[] csv, Terms terms) {

    Parsed parsed = parse(key, csv, terms, ledger.knownAccounts());
    Batch batch = parsed.batch();

    DryRun.refuseIfEarlyReceiptStays(ledger, parsed, catchUp);
    if (!batch.currency().isEmpty()
        && ledger.currency().isEmpty()
        && ledger.find(batch.keyDigest()) == null) {
      agree.accept(batch.currency());
    }
    Verdict verdict = log.commit(batch.encode());
    if (verdict instanceof Verdict.Unsaved(Refusal refusal)
        && refusal.cause().equals(Refusal.OTHER_NUMBERS)) {
      verdict = log.commit(parse(key, csv, terms, null).batch().encode());
    }
    return switch (verdict) {
      case Verdict.Unsaved(Refusal refusal) -> throw parsed.locate(refusal);
      case Verdict.Saved saved when saved.bodyDigest() == batch.bodyDigest() -> saved.receipt();
      case Verdict.Saved other ->
          throw new Refused(
              Refusal.of(
                  Refusal.KEY_REUSED,
                  "this Idempotency-Key already saved a different body, at position "
                      + other.receipt().position()
                      + "; give a new batch a new key"));
    };
  }
}
