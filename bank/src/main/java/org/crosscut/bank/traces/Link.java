package org.crosscut.bank.traces;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.traces.Letter;
import org.crosscut.protocol.traces.Notice;
import org.jspecify.annotations.Nullable;

/**
 * The notices between this bank and one other, as the log has them. Delivered ones are kept too, so
 * that a receiver which is restored from a backup gets them again. Its book guards it.
 */
final class Link {
  /** Bounds what one bank can make another store and search. */
  static final int MOST_NOTICES_A_DAY = 20_000;

  record Sent(Notice notice, long mark, long ageMillis) {}

  /** What has come, and how many notices since {@code dayMillis}. */
  record Heard(long mark, int count, long dayMillis) {}

  record Saved(List<Sent> sent, long tip, Letter.@Nullable Receipt answer, Heard heard) {}

  /**
   * @param answer the other bank's last receipt, if one was ever needed
   * @param due how many notices it lacks
   * @param heard the mark of its last parcel
   * @param hasRoom for more of its notices today
   */
  record Standing(Letter.@Nullable Receipt answer, int due, long heard, boolean hasRoom) {}

  private final List<Sent> sent = new ArrayList<>();
  private long tip;
  private Letter.@Nullable Receipt answer;
  private int delivered;
  private Heard heard = new Heard(0, 0, 0);

  static Link of(Saved saved) {
    Link link = new Link();
    link.sent.addAll(saved.sent);
    link.tip = saved.tip;
    link.heard = saved.heard;
    if (saved.answer != null) link.take(saved.answer);
    return link;
  }

  Saved saved() {
    return new Saved(List.copyOf(sent), tip, answer, heard);
  }

  Standing standing(long nowMillis, boolean isBookFull) {
    boolean hasRoom = !isBookFull && countAt(nowMillis) < MOST_NOTICES_A_DAY;
    return new Standing(answer, sent.size() - delivered, heard.mark, hasRoom);
  }

  void add(Notice notice, long nowMillis) {
    String hash = Sha256.hexOf(notice.write(new ByteWriter().writeLong(tip)).toArray());
    tip = HexFormat.fromHexDigitsToLong(hash, 0, 16) | 1;
    sent.add(new Sent(notice, tip, nowMillis));
    // A restored bank may make again just what it had delivered.
    if (answer != null && answer.mark() == tip) delivered = sent.size();
  }

  /** After a mark that is too old, or from a history that this bank has lost, all is due. */
  void take(Letter.Receipt receipt) {
    answer = receipt;
    delivered = sent.size();
    while (delivered > 0 && sent.get(delivered - 1).mark != receipt.mark()) delivered--;
  }

  List<Sent> due() {
    return sent.subList(delivered, sent.size());
  }

  Letter.Parcel next(int mostNotices) {
    List<Sent> some = due().stream().limit(mostNotices).toList();
    long after = delivered == 0 ? 0 : sent.get(delivered - 1).mark;
    long mark = some.isEmpty() ? after : some.getLast().mark;
    return new Letter.Parcel(after, mark, some.stream().map(Sent::notice).toList());
  }

  /** Whether the parcel has news, and leaves no gap after that mark. */
  static boolean follows(Letter.Parcel parcel, long mark) {
    return !parcel.notices().isEmpty()
        && parcel.mark() != mark
        && (parcel.after() == 0 || parcel.after() == mark);
  }

  boolean take(Letter.Parcel parcel, long nowMillis) {
    if (!follows(parcel, heard.mark)) return false;
    int before = countAt(nowMillis);
    long day = before == 0 ? nowMillis : heard.dayMillis;
    heard = new Heard(parcel.mark(), before + parcel.notices().size(), day);
    return true;
  }

  private int countAt(long nowMillis) {
    return nowMillis - heard.dayMillis < TraceBook.DAY_MILLIS ? heard.count : 0;
  }

  /** Forgets the notices up to that age, and returns those that were never delivered. */
  List<Notice> forget(long ageMillis) {
    int count = 0;
    while (count < sent.size() && sent.get(count).ageMillis <= ageMillis) count++;
    List<Notice> lapsed =
        sent.subList(Math.min(delivered, count), count).stream().map(Sent::notice).toList();
    sent.subList(0, count).clear();
    delivered = Math.max(0, delivered - count);
    return lapsed;
  }
}
