package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.net.URLEncoder;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.ingest.Spool.Batch;
import org.crosscut.client.input.InputFile;
import org.crosscut.ledger.DayCount;
import org.crosscut.ledger.FileLoad;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Preview;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;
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

  /** The id of a load that is only ever a dry run. */
  private static final String NO_LOAD = "dry-run";

  /** A batch, and a bank from which some of its rows move their payee. */
  private record Move(int batch, String from) {}

  final Bank bank;
  final Holdings holdings;
  final CheckedFile.Content content;

  /** The sum of the receipts, with a dry run's for a batch that need not be sent. */
  final Tally outcome = new Tally();

  final Fates fates = new Fates();

  private final CheckedFile file;
  private final Spool spool;
  private final Ingest.Order order;
  private final Map<String, String> headers;
  private final @Nullable Preview[] previews;
  private final Map<String, DayCount> days = new ConcurrentHashMap<>();
  private final NavigableSet<Integer> contested = new ConcurrentSkipListSet<>();
  private final Map<Move, IntSet> moved = new ConcurrentHashMap<>();
  private IntSet daysAgain = IntSet.of();
  private IntSet mirrorsAgain = IntSet.of();
  private List<IntSet> previewedAgain = List.of();
  private volatile boolean overtaken;

  /** Asks the bank for its basis. */
  Share(CheckedFile file, CheckedFile.Content content, Bank bank, Ingest.Order order) {
    this.file = file;
    this.content = content;
    this.bank = bank;
    this.order = order;
    spool = file.spool(content.bank());
    previews = new Preview[spool.batches()];
    holdings = bank.holdings();
    headers = headers(file.input, order);
  }

  /** Ids and amounts have been judged here already, so the bank needs little of the profile. */
  static Map<String, String> headers(InputFile input, Ingest.Order order) {
    Map<String, String> all = new HashMap<>();
    all.put("Source", order.source());
    all.put("Literal-Ids", "true");
    Profile naming = input.naming();
    if (!naming.equals(Profile.NONE)) {
      all.put("Profile", URLEncoder.encode(naming.toJson(), UTF_8));
    }
    if (!order.currency().isEmpty()) {
      all.put("Currency", URLEncoder.encode(order.currency(), UTF_8));
    }
    if (input.corrects()) {
      all.put("Correct", "true");
    }
    if (order.doubts() != Doubts.REFUSE) {
      all.put("Unchecked", order.doubts() == Doubts.NEW ? "add" : "skip");
    }
    return all;
  }

  /**
   * Says which load the rows are, and on which days they are added beside equal ones.
   *
   * @param ofMirrors those days for its mirrors
   */
  void sendAs(String id, LoadNote note, Set<Integer> again, Set<Integer> ofMirrors) {
    daysAgain = new IntOpenHashSet(again);
    mirrorsAgain = new IntOpenHashSet(ofMirrors);
    // Without this header, a bank knows a batch by its key alone, and keeps no name for its rows.
    if (file.isCompared()) {
      String text = note.encode(file.input.path(), file.days());
      headers.put("File", new FileLoad(id, holdings.basis(), text).toString());
    }
  }

  private Batch batch(int index, IntPredicate lines) {
    return spool.batch(
        index,
        file,
        lines,
        (kind, day) -> (kind == Spool.Kind.MIRROR ? mirrorsAgain : daysAgain).contains(day));
  }

  boolean isOvertaken() {
    return overtaken;
  }

  /**
   * Finds out what the bank would do with every row, and saves nothing.
   *
   * @return whether another load has come between
   * @throws Failure if the rows cannot all be saved as they are meant
   */
  boolean plan(IntConsumer onCompared) {
    previewedAgain = again();
    if (holdings.rows() > 0) {
      forEachBatch(index -> {
        Batch batch = batch(index, _ -> true);
        Preview preview = ask(batch, () -> bank.preview(batch.csv(), headers, false));
        previews[index] = withoutLists(preview);
        for (Preview.Moved row :
            Objects.requireNonNullElse(preview.moved(), List.<Preview.Moved>of())) {
          moved
              .computeIfAbsent(new Move(index, row.bank()), _ -> new IntOpenHashSet())
              .add(batch.lineInFile(row.line()));
        }
        preview.days().forEach(day -> days.merge(day.day(), day, DayCount::plus));
        onCompared.accept(batch.lines().size());
      });
    }
    return overtaken;
  }

  /**
   * Comes before {@link #save}, after which no dry run would show them.
   *
   * @return whether there were any
   */
  boolean withdrawStrayMirrors(IntFunction<Bank> sites) {
    moved
        .keySet()
        .removeIf(move -> file.input.holder().isPresent() || !file.banks().contains(move.from));
    moved.forEach((move, lines) ->
        StrayMirrors.withdraw(
            batch(move.batch, lines::contains).csv(),
            headers,
            move.from,
            sites.apply(file.banks().indexOf(move.from))));
    return !moved.isEmpty();
  }

  /** How the rows of a day compared in the dry runs. */
  DayCount count(int day) {
    String text = DayCount.text(day);
    return days.getOrDefault(text, new DayCount(text, 0, 0, 0, 0, false));
  }

  /** Unlike the {@linkplain #count counts}, the dry runs' receipts also cover mirrors. */
  boolean anyPreview(Predicate<Receipt> test) {
    return Stream.of(previews).anyMatch(preview -> preview != null && test.test(preview.receipt()));
  }

  /** Whether the dry runs found anything to save, or the bank is empty. */
  boolean hasChanges() {
    return Stream.of(previews)
        .anyMatch(preview -> preview == null || preview.receipt().changes() > 0);
  }

  /**
   * The first line that the bank leaves out because it was corrected after this file's earlier
   * load. In a load that the bank has never seen, such a row is a conflict.
   */
  OptionalInt firstCorrectedSince() {
    Map<String, String> asFirstLoad = new HashMap<>(headers);
    asFirstLoad.put("File", new FileLoad(NO_LOAD, holdings.basis(), NO_LOAD).toString());
    for (int index = 0; index < previews.length && !overtaken; index++) {
      Preview preview = previews[index];
      if (preview == null || preview.receipt().skipped() == 0) continue;
      Batch batch = batch(index, _ -> true);
      try {
        BitSet undoing = corrected(bank.preview(batch.csv(), asFirstLoad, false));
        undoing.andNot(corrected(preview));
        if (!undoing.isEmpty()) return OptionalInt.of(batch.lines().getInt(undoing.nextSetBit(0)));
      } catch (Refused refused) {
        switch (refused.refusal().cause()) {
          case Refusal.CONFLICT -> {
            return OptionalInt.of(batch.lineInFile(refused.refusal().line()));
          }
          case Refusal.STALE_BASIS -> overtaken = true;
          default -> throw explained(batch, refused);
        }
      }
    }
    return OptionalInt.empty();
  }

  private static BitSet corrected(Preview preview) {
    Preview.Known known = preview.known();
    return known == null ? new BitSet() : Preview.Known.rows(known.corrected());
  }

  /** Returns whether another load has come between. */
  boolean requireSomethingToReverse() {
    if (file.summary().loneMinus() != null) {
      unlessOvertaken(this::askForReversed);
    }
    return overtaken;
  }

  /** The bank reads its sums for each question, so the rows of many batches are asked as one. */
  private void askForReversed() {
    Batch question = null;
    for (int index = 0; index < spool.batches(); index++) {
      Batch more = batch(index, file.notes()::isLoneMinus);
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
   * @param record whether the bank is to hear of the load even if that changes nothing
   * @param run takes the receipts of all attempts
   */
  boolean save(boolean record, Tally run, IntConsumer onSaved) {
    // A higher version or sequence is recorded even where it changes nothing else.
    boolean all =
        !daysAgain.isEmpty() || !mirrorsAgain.isEmpty() || file.hasVersions() || file.hasChanges();
    Consumer<Receipt> count =
        receipt -> {
          outcome.add(receipt);
          onSaved.accept((int) receipt.changes() + receipt.repeated() + receipt.skipped());
        };
    if (!file.hasIds() && !again().equals(previewedAgain)) previewOnceMore();
    forEachBatch(index -> {
      Preview preview = previews[index];
      Batch batch = batch(index, _ -> true);
      Tally receipts = new Tally();
      if (preview == null || preview.receipt().changes() > 0 || all || (record && index == 0)) {
        save(index, batch, count.andThen(receipts::add).andThen(run::add));
      } else {
        count.andThen(receipts::add).accept(preview.receipt());
      }
      fates.add(Fates.of(spool.rows(index, file.notes()), batch, preview, receipts, file.hasIds()));
    });
    boolean replaces =
        Stream.of(previews).anyMatch(preview -> preview != null && preview.replaced() > 0);
    // A newcomer's row may have taken the copy of an equal one with a non-member in another batch.
    if (replaces && !file.hasIds() && spool.batches() > 1 && content.rows(Spool.Kind.OUTSIDE) > 0) {
      forEachBatch(index -> saveBetween(index, 0, Integer.MAX_VALUE, _ -> {}));
    }
    return overtaken;
  }

  private List<IntSet> again() {
    return List.of(daysAgain, mirrorsAgain);
  }

  /** Rows that the dry runs found saved may be added beside those after all. */
  private void previewOnceMore() {
    if (holdings.rows() == 0) return;
    forEachBatch(index -> {
      Batch batch = batch(index, _ -> true);
      previews[index] = withoutLists(ask(batch, () -> bank.preview(batch.csv(), headers, false)));
    });
  }

  private static Preview withoutLists(Preview preview) {
    return new Preview(
        preview.receipt(), List.of(), List.of(), null, preview.known(), preview.replaced());
  }

  private void saveBetween(int index, int from, int to, Consumer<Receipt> onSaved) {
    Batch batch = batch(index, line -> line >= from && line < to);
    if (!batch.lines().isEmpty()) save(index, batch, onSaved);
  }

  /**
   * Saves some of a batch's rows. One whose id a feed has taken since the dry run is {@linkplain
   * #contested set aside}, so that it holds up no other.
   */
  private void save(int index, Batch batch, Consumer<Receipt> onSaved) {
    try {
      onSaved.accept(bank.save(UUID.randomUUID().toString(), batch.csv(), headers));
    } catch (Refused refused) {
      int line = batch.lineInFile(refused.refusal().line());
      if (line == 0 || !refused.refusal().cause().equals(Refusal.CONFLICT)) {
        throw explained(batch, refused);
      }
      int end = batch.lines().getInt(batch.lines().size() - 1) + 1;
      if (batch.lines().getInt(0) == end - 1) {
        contested.add(line);
        return;
      }
      int middle = line + 1 + (end - line - 1) / 2;
      saveBetween(index, batch.lines().getInt(0), line, onSaved);
      saveBetween(index, line + 1, middle, onSaved);
      saveBetween(index, middle, end, onSaved);
      // Once the load has begun, the bank takes a feed's correction for the later word.
      saveBetween(index, line, line + 1, onSaved);
    }
  }

  /** What to say of the rows whose ids were saved with other content during the load, if any. */
  Optional<String> contested() {
    return contested.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Advice.contested(file.input.at(contested.first()), bankName(), contested.size()));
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

  private <R> R ask(Batch batch, Supplier<R> request) {
    try {
      return request.get();
    } catch (Refused refused) {
      throw explained(batch, refused);
    }
  }

  /** Only the refusal of a stale basis passes as it is. */
  private RuntimeException explained(Batch batch, Refused refused) {
    Refusal refusal = refused.refusal();
    if (refusal.cause().equals(Refusal.STALE_BASIS)) {
      return refused;
    }
    String place = file.input.at(batch.lineInFile(refusal.line()));
    return new Failure(
        place
            + ": "
            + (file.hasChanges()
                ? Advice.ofChange(refusal, bankName())
                : Advice.of(refusal, bankName())),
        refused);
  }

  String bankName() {
    return file.banks().get(content.bank());
  }
}
