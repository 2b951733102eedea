package org.crosscut.bank.traces;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.protocol.traces.Letter;
import org.crosscut.protocol.traces.Letter.Parcel;
import org.crosscut.protocol.traces.Letter.Receipt;

/**
 * One leader's dealings with the other banks. It sends only what its log has, one parcel at a time,
 * and gives a receipt only for what its log has.
 *
 * <p>A bank greets the other on each new line, and gives a receipt for each greeting and parcel and
 * when it changes its mind. Both ends greet, since one may have had the line first, and spoken
 * unheard. So a sender learns of any election or restore, and an idle link carries nothing. A bank
 * that has never given a receipt, as at level 3, is sent no notice.
 */
final class Exchange {
  /** A line loses nothing, so this is only a safeguard. It doubles with each try. */
  static final long REPEAT_MILLIS = 5000;

  private static final int MOST_DOUBLINGS = 9;
  private static final int MOST_WEIGHT = 2000;
  private static final int USUAL_NOTICE_BYTES = 48;

  /** The ways to the other banks. */
  interface Lines {
    /** As the gateway's. */
    long line(int bank);

    void post(int bank, Letter letter);
  }

  /** The newest letter of each kind from each bank. Any thread adds to it. */
  record Inbox(
      Map<Integer, Parcel> parcels, Map<Integer, Receipt> receipts, Set<Integer> greetings) {
    Inbox() {
      this(new ConcurrentHashMap<>(), new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    }

    void add(int bank, Letter letter) {
      switch (letter) {
        case Parcel parcel -> parcels.put(bank, parcel);
        case Receipt receipt -> receipts.put(bank, receipt);
        case Letter.Greeting(Receipt receipt) -> {
          receipts.put(bank, receipt);
          greetings.add(bank);
        }
      }
    }
  }

  private record Told(long line, Receipt receipt) {}

  /** The last parcel, and the receipt that it followed. */
  private record Sent(Receipt answer, long atMillis, int tries) {}

  private final TraceBook book;
  private final Inbox inbox;
  private final Lines lines;
  private final Map<Integer, Told> told = new HashMap<>();
  private final Map<Integer, Sent> sent = new HashMap<>();

  Exchange(TraceBook book, Inbox inbox, Lines lines) {
    this.book = book;
    this.inbox = inbox;
    this.lines = lines;
  }

  /**
   * What to log of the letters that have come. A parcel stays in the inbox until the log has it. A
   * receipt is logged only once it matters, so a bank with no traces logs nothing.
   */
  List<Fact> listen(List<Integer> banks, boolean takesPart) {
    List<Fact> facts = new ArrayList<>();
    for (int bank : banks) {
      Link.Standing link = book.standing(bank);
      Receipt receipt = inbox.receipts.get(bank);
      if (receipt != null
          && !receipt.equals(link.answer())
          && (link.due() > 0 || link.answer() != null)) {
        facts.add(new Fact.Answered(bank, receipt));
      }
      Parcel parcel = inbox.parcels.get(bank);
      if (parcel != null
          && isWanted(parcel, link, takesPart)
          && facts.stream().mapToInt(Fact::weight).sum() < MOST_WEIGHT) {
        facts.add(new Fact.Came(bank, parcel));
      }
    }
    return facts;
  }

  private static boolean isWanted(Parcel parcel, Link.Standing link, boolean takesPart) {
    return takesPart && link.hasRoom() && Link.follows(parcel, link.heard());
  }

  /** Sends what is due, but no notices beyond about so many bytes. */
  void speak(List<Integer> banks, boolean takesPart, long bytesLeft, long nowMillis) {
    long room = takesPart ? Math.ceilDiv(bytesLeft, USUAL_NOTICE_BYTES) : 0;
    for (int bank : banks) {
      long line = lines.line(bank);
      if (line == 0) continue;
      Link.Standing link = book.standing(bank);
      Parcel parcel = inbox.parcels.get(bank);
      boolean answers = parcel != null && !isWanted(parcel, link, takesPart);
      if (answers) inbox.parcels.remove(bank, parcel);
      Receipt receipt = new Receipt(link.heard(), takesPart && link.hasRoom());
      Told last = told.put(bank, new Told(line, receipt));
      boolean isNew = last == null || last.line != line;
      boolean isGreeted = inbox.greetings.remove(bank);
      Receipt answer = link.answer();
      sent.computeIfPresent(
          bank, (_, old) -> isNew || isGreeted || !old.answer.equals(answer) ? null : old);
      if (isNew) {
        lines.post(bank, new Letter.Greeting(receipt));
      } else if (isGreeted || answers || !receipt.equals(last.receipt)) {
        lines.post(bank, receipt);
      }
      if (link.due() > 0 && room > 0 && answer != null && answer.open()) {
        room -= send(bank, answer, room, nowMillis);
      }
    }
  }

  /** Returns how many notices left. */
  private int send(int bank, Receipt answer, long room, long nowMillis) {
    Sent last = sent.get(bank);
    int tries = 0;
    if (last != null) {
      tries = last.tries;
      long pauseMillis = REPEAT_MILLIS << Math.min(tries - 1, MOST_DOUBLINGS);
      if (nowMillis - last.atMillis < pauseMillis) return 0;
    }
    Parcel parcel = book.next(bank, (int) Math.min(room, Letter.MOST_NOTICES));
    sent.put(bank, new Sent(answer, nowMillis, tries + 1));
    lines.post(bank, parcel);
    return parcel.notices().size();
  }
}
