package org.crosscut.protocol.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A bank leader's dealings with the other sites as witnesses of how far its log had got, which a
 * log that is restored cannot know. Each keeps a watermark that only the bank can read.
 *
 * <p>A tenure asks each site for its watermark, and sends that site newer ones only once the log
 * goes through it, or has logged that it does not. So the evidence of a site that is away stays
 * until it returns. A tenure joins no round until it has heard the publishing hub and the sites
 * that are in touch, and has logged any doubt of the log's past: the last moments before a loss
 * leave no watermark.
 *
 * <p>Watermarks go whether or not there are new transfers, so nobody learns anything from them.
 * While a loss awaits an operator they name it, so that a log that is restored again cannot pass
 * for whole.
 */
public final class Witness {
  /** Under a heartbeat, so that one goes with each of the site's. */
  private static final long BETWEEN_ROUNDS_MILLIS = Timing.HEARTBEAT_MILLIS / 2;

  /** In a round they count against its bytes. */
  static final long IN_A_ROUND_MILLIS = 10_000;

  /** How long a round waits for any site but the publisher. That site may not hear this one. */
  private static final long PATIENCE_MILLIS = Timing.UNREACHABLE_MILLIS;

  /**
   * What a watermark says.
   *
   * @param rows the most that the bank is known to have had
   * @param predatesLoss whether it is of a history that the log's last loss has given up
   */
  public record Told(long rows, boolean predatesLoss) {}

  /** The bank's watermarks. No method blocks. */
  public interface Marks {
    /** The log's present one, which looks unlike any other and is as long. */
    String seal(BankState.@Nullable Loss last);

    /** Empty if this bank cannot read it. */
    Optional<Told> read(String sealed, BankState.Loss last);

    /**
     * Whether the log goes through this one, which names no open loss but {@code knownLoss}; empty
     * until that is known.
     */
    Optional<Boolean> holds(String sealed, long knownLoss);

    /** What the log's past leaves in doubt, despite this watermark; empty until that is known. */
    Optional<BankEvent.Doubted> doubt(String sealed);

    /** Says that the log is known to be whole, or knows that it is not. */
    void settle();
  }

  /** Where a site keeps each bank's newest, and a hub their currency. No method blocks. */
  public interface Book {
    void keep(int bank, String sealed);

    /** Empty if it has none. */
    String kept(int bank);

    void keepCurrency(String code);

    /** Empty if it knows of none. */
    String currency();

    /** Keeps a bank's watermark, or gives back the one that it asks for. */
    default Optional<Signal> answer(int bank, Signal.Mark mark) {
      if (mark.sealed() == null) {
        return Optional.of(new Signal.Mark(kept(bank), true));
      }
      keep(bank, mark.sealed());
      return Optional.empty();
    }
  }

  /** What passes between this tenure and one site. */
  private static final class Line {
    final Pacer pacer = new Pacer(BETWEEN_ROUNDS_MILLIS);
    final long sinceMillis;
    @Nullable String testimony;
    boolean awaited = true;
    boolean prompted;

    /** Whether the log has accounted for the testimony, which may then be replaced. */
    boolean cleared;

    boolean replaced;

    Line(long sinceMillis) {
      this.sinceMillis = sinceMillis;
    }
  }

  private final Marks marks;
  private final Book book;
  private final BiConsumer<Integer, Signal> send;
  private final Map<Integer, Line> lines = new TreeMap<>();

  /** The first testimony of a hub that publishes. */
  private @Nullable String publishers;

  /** The log's last loss, as this tenure last saw it accepted. */
  private BankState.@Nullable Loss accepted;

  private boolean settled;
  private boolean hasSealed;

  Witness(Marks marks, Book book, BiConsumer<Integer, Signal> send) {
    this.marks = marks;
    this.book = book;
    this.send = send;
  }

  /** Has rounds wait a little for a site that they do not need, and that has yet to speak. */
  void expect(int site, long nowMillis) {
    lines.putIfAbsent(site, new Line(nowMillis));
  }

  /** Takes any message from another site. */
  void hear(int site, Signal message, long nowMillis) {
    boolean isHub = HubSite.isHub(site);
    if (!isHub && message instanceof Signal.Mark mark && mark.returned() == null) {
      book.answer(site, mark).ifPresent(kept -> send.accept(site, kept));
    } else if (isHub
        || message instanceof Signal.Mark
        || (message instanceof Signal.Ping ping && ping.keeps() != null)) {
      Line line = lines.computeIfAbsent(site, _ -> new Line(nowMillis));
      line.prompted = true;
      if (line.testimony == null && message instanceof Signal.Mark mark) {
        line.testimony = mark.sealed();
      }
    }
  }

  /** Compares what has been heard with the log. It comes first in each of the leader's steps. */
  void compare(BankState state, int publisher, long nowMillis) {
    if (state.unacceptedLoss().isEmpty()) accepted = state.loss();
    lines.forEach((site, line) -> {
      String mark = line.testimony;
      line.awaited = mark != null || nowMillis - line.sinceMillis < PATIENCE_MILLIS;
      if (mark == null) return;
      if (site == publisher && publishers == null) publishers = mark;
      line.cleared = line.cleared || isAccountedFor(mark, state).orElse(false);
    });
    if (!settled
        && publishers != null
        && marks.doubt(publishers).filter(doubt -> !state.isNews(doubt)).isPresent()
        && lines.values().stream().allMatch(line -> line.cleared || line.testimony == null)) {
      settled = true;
      marks.settle();
    }
  }

  /**
   * It speaks only to a hub that has just spoken, lest it displace a report that waits for one.
   *
   * @param rests tells the banks to which nothing need be said
   */
  void step(BankState state, int publisher, boolean lacksHub, IntPredicate rests, long nowMillis) {
    lines.forEach((site, line) -> {
      boolean isBank = !HubSite.isHub(site);
      if (line.testimony == null) {
        if ((line.prompted || (isBank && line.awaited)) && line.pacer.due("ask", nowMillis)) {
          send.accept(site, new Signal.Mark(null, null));
        }
        line.prompted = false;
        return;
      }
      boolean inRound = state.open() || (isBank && state.publishing());
      // A round has no bytes for watermarks between banks, and needs none while it has a hub.
      boolean wanted =
          isBank ? !rests.test(site) && (lacksHub || !inRound) : site == publisher && settled;
      if (wanted
          && line.cleared
          && line.prompted
          && line.pacer.due(state.attempt().round(), inRound ? IN_A_ROUND_MILLIS : 0, nowMillis)) {
        send.accept(site, new Signal.Mark(seal(state), null));
        line.replaced = true;
        hasSealed |= site == publisher;
      }
      // The first goes as soon as the log is compared: until then the site knows nothing of this
      // run.
      line.prompted &= !line.replaced;
    });
  }

  /** The log's present watermark. */
  String seal(BankState state) {
    return marks.seal(state.loss());
  }

  /** Whether a watermark of this tenure has left for the publishing hub. */
  boolean hasSealed() {
    return hasSealed;
  }

  /** Whether a hub that does not publish may be sent watermarks. */
  boolean mayReplaceAt(int site) {
    Line line = lines.get(site);
    return line != null && line.cleared;
  }

  /** What the log must learn, if it lacks what some site saw, or may lack more. */
  Optional<BankEvent> loss(BankState state) {
    if (publishers == null) return Optional.empty();
    // All are awaited, so that an operator does not accept half of a loss.
    Optional<BankEvent.Doubted> doubt = marks.doubt(publishers);
    List<String> lacked = new ArrayList<>();
    for (Line line : lines.values()) {
      if (line.testimony == null || line.cleared) continue;
      Optional<Boolean> compared = isAccountedFor(line.testimony, state);
      if (compared.isEmpty() || doubt.isEmpty()) return Optional.empty();
      if (!compared.get()) lacked.add(line.testimony);
    }
    if (!lacked.isEmpty()) return Optional.of(new BankEvent.Lost(lacked.getLast()));
    return doubt.filter(found -> !settled && state.isNews(found)).map(BankEvent.class::cast);
  }

  /**
   * Whether the log is known to be whole, or knows that it is not. A late witness may undo that.
   */
  boolean isSettled() {
    return settled && lines.values().stream().allMatch(line -> line.cleared || !line.awaited);
  }

  private Optional<Boolean> isAccountedFor(String mark, BankState state) {
    BankState.Loss last = state.loss();
    // A mere doubt that this tenure has logged is younger than any testimony.
    if (accepted != null && last != null && last.mark() == null) last = accepted;
    if (mark.isEmpty() || state.hasLost(mark) || (last != null && isCovered(mark, last))) {
      return Optional.of(true);
    }
    return marks.holds(mark, last == null ? 0 : last.id());
  }

  /** Whether the watermark could only tell of this loss once more. */
  private boolean isCovered(String mark, BankState.Loss last) {
    Optional<Told> told = marks.read(mark, last);
    if (told.isEmpty()) return publishers != null && !mark.equals(publishers);
    if (last.accepted()) return told.get().predatesLoss;
    return Optional.ofNullable(last.mark())
        .flatMap(logged -> marks.read(logged, last))
        .filter(logged -> logged.rows >= told.get().rows)
        .isPresent();
  }
}
