package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.net.URLEncoder;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.ingest.Spool.Batch;
import org.crosscut.ledger.DayCount;
import org.crosscut.ledger.FileLoad;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Preview;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to load one file's rows at one bank: dry runs, and then the batches themselves. Both
 * hold only while the bank's basis does, so another file's load makes the attempt {@linkplain
 * #isOvertaken overtaken}.
 */
final class Share {
  /** Enough for one batch each to be crossing, parsed, replicated and applied, and some spare. */
  private static final int BATCHES_IN_FLIGHT = 12;

  /** Of all banks together, or their batches would outlive the young space of the heap. */
  private static final int BATCHES_IN_ALL = 36;

  private static final int ID_DIGITS = 32;

  final Bank bank;
  final Holdings holdings;
  final CheckedFile.Content content;

  /** The sum of the receipts, with a dry run's for a batch that need not be sent. */
  final Tally outcome = new Tally();

  private final CheckedFile file;
  private final Spool spool;
  private final Ingest.Order order;
  private final boolean isNewLoad;
  private final String id;
  private final LoadNote note;
  private final Map<String, String> headers;
  private final @Nullable Receipt[] previews;
  private final Map<String, DayCount> days = new ConcurrentSkipListMap<>();
  private final Set<Integer> daysAgain = new HashSet<>();
  private volatile boolean overtaken;

  /** Asks the bank for its basis. */
  Share(CheckedFile file, CheckedFile.Content content, Bank bank, Ingest.Order order) {
    this.file = file;
    this.content = content;
    this.bank = bank;
    this.order = order;
    spool = file.spool(content.bank());
    isNewLoad = !order.loadId().isEmpty() && order.doubts() != Doubts.SAVED && !file.hasIds();
    note = LoadNote.of(file, content, !order.loadId().isEmpty());
    previews = new Receipt[spool.batches()];
    id =
        isNewLoad
            ? new Sha256().add(order.loadId()).hex().substring(0, ID_DIGITS)
            : "%x-%x".formatted(content.digest(), content.rows(Spool.Kind.OWNED));
    holdings = bank.holdings();
    headers = headers();
  }

  /** Ids and amounts have been judged here already, so the bank needs little of the profile. */
  private Map<String, String> headers() {
    Map<String, String> all = new HashMap<>();
    describe(note, all);
    all.put("Source", order.source());
    all.put("Literal-Ids", "true");
    Profile naming = file.input.profile().naming();
    if (!naming.equals(Profile.NONE)) {
      all.put("Profile", URLEncoder.encode(naming.toJson(), UTF_8));
    }
    if (!order.currency().isEmpty()) {
      all.put("Currency", URLEncoder.encode(order.currency(), UTF_8));
    }
    if (file.input.corrects()) {
      all.put("Correct", "true");
    }
    if (order.doubts() != Doubts.REFUSE) {
      all.put("Unchecked", order.doubts() == Doubts.NEW ? "add" : "skip");
    }
    return all;
  }

  /** Without this header, a bank knows a batch by its key alone, and keeps no name for its rows. */
  private void describe(LoadNote load, Map<String, String> into) {
    if (file.isCompared()) {
      into.put("File", new FileLoad(id, holdings.basis(), load.encode()).toString());
    }
  }

  boolean isOvertaken() {
    return overtaken;
  }

  /** Whether the rows of this day that the bank pays are added beside equal ones. */
  private boolean addsAgain(int day) {
    return isNewLoad || daysAgain.contains(day);
  }

  /** Of the days on which that is so by the user's word; 0 if there is none. */
  private long digestOfDaysAgain() {
    return daysAgain.stream().mapToLong(day -> Hashing.mix(content.bank(), day)).sum();
  }

  /**
   * A mirror follows the row that it mirrors, if that is in the input too. But if an earlier run of
   * this load chose otherwise, it may have added the mirror already, so only missing ones are
   * added.
   */
  private Spool.Again again(List<Share> shares, long choices) {
    boolean asBefore =
        holdings.loads().stream()
            .filter(load -> load.id().equals(id))
            .flatMap(load -> LoadNote.of(load).stream())
            .allMatch(earlier -> isNewLoad || earlier.again() == choices);
    Int2ObjectMap<Share> byBank = new Int2ObjectOpenHashMap<>();
    shares.forEach(share -> byBank.put(share.content.bank(), share));
    return (kind, payer, day) ->
        (asBefore || kind == Spool.Kind.OWNED) && byBank.getOrDefault(payer, this).addsAgain(day);
  }

  /**
   * Finds out what the bank would do with every row, and saves nothing.
   *
   * @return whether another load has come between
   * @throws Failure if the rows cannot all be saved as they are meant
   */
  boolean plan(IntConsumer onCompared) {
    if (holdings.rows() > 0) {
      forEachBatch(index -> {
        Batch batch = spool.batch(index, file, _ -> true, (_, _, _) -> isNewLoad);
        Preview preview = ask(batch, () -> bank.preview(batch.csv(), headers, false));
        previews[index] = preview.receipt();
        preview.days().forEach(day -> days.merge(day.day(), day, DayCount::plus));
        onCompared.accept(batch.lines().size());
      });
    }
    if (!overtaken) {
      days.values().forEach(this::judge);
      unlessOvertaken(this::requireSomethingToReverse);
    }
    return overtaken;
  }

  private void judge(DayCount day) {
    boolean undated = day.day().equals(DayCount.UNDATED);
    DayCount.Finding finding = day.verdict();
    if (isNewLoad) {
      if (!undated && !day.again() && day.common() > 0 && mayOverlapAnotherNamedLoad()) {
        throw new Failure(Advice.overlapUnderLoadId(file, bankName(), day));
      }
    } else if (finding == DayCount.Finding.AGAIN) {
      daysAgain.add(number(day));
    } else if (finding == DayCount.Finding.DOUBT
        && order.doubts() != Doubts.SAVED
        && !(undated && hasAnEarlierLoadAtOneEnd(day))) {
      // Rows that it has added already would be added again too.
      if (order.doubts() == Doubts.REFUSE || day.own() > 0) {
        throw new Failure(Advice.doubt(file, bankName(), day));
      }
      daysAgain.add(number(day));
    }
  }

  private static int number(DayCount day) {
    return day.day().equals(DayCount.UNDATED)
        ? Facts.UNDATED
        : (int) LocalDate.parse(day.day()).toEpochDay();
  }

  /** A job may give each night's load an id of its own, although its exports overlap. */
  private boolean mayOverlapAnotherNamedLoad() {
    List<LoadNote> loads = LoadNote.all(holdings);
    return order.doubts() == Doubts.REFUSE
        && loads.stream().anyMatch(LoadNote::named)
        && loads.stream().noneMatch(load -> load.digest() == note.digest());
  }

  /** Whether the rows in common are just those of one load, and the file's first or last. */
  private boolean hasAnEarlierLoadAtOneEnd(DayCount day) {
    int at = content.bank();
    long rows = note.owned();
    // An interrupted run may have saved any of the other rows.
    return LoadNote.all(holdings).stream()
        .filter(load -> load.owned() == day.common() - day.own() && load.owned() < rows)
        .anyMatch(load ->
            load.digest() == file.digestOfOwned(at, 0, load.owned())
                || load.digest() == file.digestOfOwned(at, rows - load.owned(), rows));
  }

  /** The bank reads its sums for each question, so the rows of many batches are asked as one. */
  private void requireSomethingToReverse() {
    if (file.summary().loneMinus() == null) {
      return;
    }
    Batch question = null;
    for (int index = 0; index < spool.batches(); index++) {
      Batch more =
          spool.batch(index, file, file.notes()::isLoneMinus, (_, _, day) -> addsAgain(day));
      question = question == null ? more : question.plus(more);
      if (question.isHalfFull() || index == spool.batches() - 1) {
        refuseIfUnmatched(question);
        question = null;
      }
    }
  }

  private void refuseIfUnmatched(Batch rows) {
    if (!rows.lines().isEmpty()) {
      List<Long> unmatched = ask(rows, () -> bank.preview(rows.csv(), headers, true)).unmatched();
      if (!unmatched.isEmpty()) {
        throw new Failure(file.input.loneMinus(rows.lineInFile(unmatched.getFirst())));
      }
    }
  }

  /**
   * Sends the batches that change something, and returns whether another load has come between.
   *
   * @param shares all of this attempt, each planned
   * @param run takes the receipts of all attempts
   */
  boolean save(List<Share> shares, Tally run, IntConsumer onSaved) {
    long choices = shares.stream().mapToLong(Share::digestOfDaysAgain).sum();
    Spool.Again again = again(shares, choices);
    describe(note.withAgain(choices), headers);
    String keys = UUID.randomUUID() + "-";
    forEachBatch(index -> {
      Receipt receipt = previews[index];
      // A higher version is recorded even where it changes nothing else.
      if (receipt == null || receipt.changes() > 0 || choices != 0 || file.hasVersions()) {
        Batch batch = spool.batch(index, file, _ -> true, again);
        receipt = ask(batch, () -> bank.save(keys + index, batch.csv(), headers));
        run.add(receipt);
      }
      outcome.add(receipt);
      onSaved.accept((int) receipt.changes() + receipt.repeated() + receipt.skipped());
    });
    return overtaken;
  }

  private void forEachBatch(IntConsumer work) {
    AtomicInteger next = new AtomicInteger();
    int inFlight = Math.clamp(BATCHES_IN_ALL / order.shares(), 2, BATCHES_IN_FLIGHT);
    Tasks.map(
        Collections.nCopies(Math.min(inFlight, spool.batches()), next),
        _ -> {
          for (int at; !overtaken && (at = next.getAndIncrement()) < spool.batches(); ) {
            int index = at;
            unlessOvertaken(() -> work.accept(index));
          }
          return next;
        });
  }

  private void unlessOvertaken(Runnable work) {
    try {
      work.run();
    } catch (Refused stale) {
      overtaken = true;
    }
  }

  /** Only the refusal of a stale basis passes as it is. */
  private <R> R ask(Batch batch, Supplier<R> request) {
    try {
      return request.get();
    } catch (Refused refused) {
      Refusal refusal = refused.refusal();
      if (refusal.cause().equals(Refusal.STALE_BASIS)) {
        throw refused;
      }
      String place = file.input.at(batch.lineInFile(refusal.line()));
      throw new Failure(place + ": " + Advice.of(refusal, bankName()), refused);
    }
  }

  private String bankName() {
    return file.bankName(content.bank());
  }
}
