package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.base.files.ContentName;
import org.crosscut.kafka.Trail.Era;
import org.crosscut.ledger.Load;
import org.jspecify.annotations.Nullable;

/**
 * Where a partition goes on, and in which history. The bank saves it with each batch, as its
 * stream's note: {@code TOPIC;next=N;bad=N,N[;cluster=C;last=N;epoch=N;digest=D][;era=ERA]}.
 *
 * @param next the first offset that the bank does not have
 * @param last the last record before that. Release 0.5 noted none.
 * @param badHere how many records of the partition, up to here, are bad in a row
 * @param badInAll the same, for the records of all partitions in the order of their saving
 * @param era that of the last batch, which a killed consumer may not have added to the {@link
 *     Trail}
 */
record Position(long next, @Nullable Landmark last, int badHere, int badInAll, @Nullable Era era) {
  static final Position START = at(0);
  static final int NO_EPOCH = -1;

  private static final Pattern NOTE =
      Pattern.compile(
          "[^;]*;next=(\\d{1,18});bad=(\\d{1,9}),(\\d{1,9})"
              + "(?:;cluster=(\\w+);last=(\\d{1,18});epoch=(-?\\d{1,9});digest=(\\w+))?"
              + "(?:;era=([^;]*))?(?:;.*)?");

  /**
   * A record by which a history is known. Epochs alone repeat when brokers' disks go back.
   *
   * @param cluster a digest of its brokers' id
   */
  record Landmark(String cluster, long offset, int epoch, String digest) {
    static Landmark of(String cluster, ConsumerRecord<byte[], byte[]> record) {
      return new Landmark(
          cluster, record.offset(), record.leaderEpoch().orElse(NO_EPOCH), digestOf(record));
    }
  }

  /** Tells a record from another that has got its offset. */
  static String digestOf(ConsumerRecord<byte[], byte[]> record) {
    return digest((record.timestamp() + " " + contentOf(record)).getBytes(UTF_8));
  }

  static String contentOf(ConsumerRecord<byte[], byte[]> record) {
    return digest(record.key()) + " " + digest(record.value());
  }

  static String digest(byte @Nullable [] bytes) {
    return bytes == null ? "" : ContentName.of(bytes).substring(0, 16);
  }

  /** Below level 3, a bank keeps a stream's first note, which says nothing of a later offset. */
  static Position of(Load stream) {
    Position noted = parse(stream.note());
    return noted.next == stream.next() ? noted : at(stream.next());
  }

  static Position parse(String text) {
    Matcher note = NOTE.matcher(text);
    if (!note.matches()) return START;
    Landmark last =
        note.group(4) == null
            ? null
            : new Landmark(
                note.group(4),
                Long.parseLong(note.group(5)),
                Integer.parseInt(note.group(6)),
                note.group(7));
    return new Position(
        Long.parseLong(note.group(1)),
        last,
        Integer.parseInt(note.group(2)),
        Integer.parseInt(note.group(3)),
        note.group(8) == null ? null : Era.parse(note.group(8)));
  }

  static Position at(long next) {
    return new Position(next, null, 0, 0, null);
  }

  static String topicOf(Load stream) {
    return stream.note().split(";", 2)[0];
  }

  Position after(@Nullable Landmark landmark) {
    return new Position(next, landmark, badHere, badInAll, era);
  }

  /** The era of the next batch. */
  Era eraBy(Rules rules) {
    return era != null && era.isOf(rules) ? era : Era.of(next, rules);
  }

  String note(String topic) {
    String place = topic + ";next=" + next + ";bad=" + badHere + "," + badInAll;
    String landmark =
        last == null
            ? ""
            : ";cluster="
                + last.cluster
                + ";last="
                + last.offset
                + ";epoch="
                + last.epoch
                + ";digest="
                + last.digest;
    return place + landmark + (era == null ? "" : ";era=" + era.text());
  }
}
