package org.crosscut.protocol.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Tables;

/**
 * {@link GhostLabels} for a payer that can guess most of them, since a ghost's cluster is mostly
 * its payers'. The sender does not know those guesses, and never learns them. It sends the first
 * few labels, by which the payer judges its guess; then as many {@link ReedSolomon} syndromes of
 * each word of the others as the payer asks for; and last, in full, the words that those did not
 * mend.
 *
 * <pre>
 * Sample    = Envelope("label-sample", 1, check:u32 Bits(label{sample}))
 * Wish      = Envelope("label-wish", 1, syndromes:u8)                   0 asks for GhostLabels
 * Syndromes = Envelope("label-syndromes", 1, Bits(symbol{syndromes}{words}))
 * Failures  = Envelope("label-failures", 1, word:varint*)               if none, that is all
 * Rest      = GhostLabels of those words
 * </pre>
 *
 * <p>A symbol is a label, with k for every island: a ghost is in its payers' island. The {@code
 * check} covers all true labels, so a wrong one cannot pass.
 */
public final class GuessedLabels {
  public static final String WISH_TOPIC = GhostLabels.TOPIC + "/wish";
  public static final String ANSWER_TOPIC = GhostLabels.TOPIC + "/more";
  public static final String FAILURES_TOPIC = GhostLabels.TOPIC + "/left";
  public static final String REST_TOPIC = GhostLabels.TOPIC + "/rest";

  /** Where so many banks pay an account, the pairs that cross are mostly inside communities. */
  private static final int FEWEST_GHOSTS_A_ROW = 3;

  /** A shorter list would save less than its further messages cost. */
  static final int FEWEST_GHOSTS = 1000;

  private static final String SAMPLE = "label-sample";
  private static final String WISH = "label-wish";
  private static final String SYNDROMES = "label-syndromes";
  private static final String FAILURES = "label-failures";

  /**
   * Standard deviations of a word's errors that are allowed for. A failure costs the whole word.
   */
  private static final double MARGIN = 2;

  /** The samples of all a payer's lists together count as so many labels of each list's own. */
  private static final int WEIGHT_OF_OTHERS = 200;

  private final int k;
  private final int limit;
  private final ReedSolomon code;

  /** For k clusters, and islands up to {@code limit}. */
  public GuessedLabels(int k, int limit) {
    this.k = k;
    this.limit = limit;
    this.code =
        new ReedSolomon(
            Math.max(ReedSolomon.FEWEST_BITS, BitWriter.widthBelow(Math.min(limit, k + 1))));
  }

  /**
   * Whether they are worth two more round trips for a list, if so many rows have so many ghosts.
   */
  public static boolean suit(int length, long ghosts, long rows) {
    return length >= FEWEST_GHOSTS && ghosts >= FEWEST_GHOSTS_A_ROW * rows;
  }

  /** Whether a first message is a sample, and not all labels. */
  public static boolean isSample(byte[] message) {
    return new ByteReader(message).readString().equals(SAMPLE);
  }

  private static int sampleSize(int labels) {
    return Math.min(labels, 2 * (int) Math.sqrt(labels));
  }

  /** The words after the sample, which are of one length within a symbol. */
  private static Partition words(int labels) {
    int rest = labels - sampleSize(labels);
    return Partition.even(rest, Math.max(1, Math.ceilDiv(rest, ReedSolomon.LENGTH)));
  }

  private static int check(int[] labels) {
    CRC32C crc = new CRC32C();
    crc.update(Packed.of(labels));
    return (int) crc.getValue();
  }

  /** Of the labels after the sample. */
  private int[] symbols(int[] labels) {
    int[] symbols = Arrays.copyOfRange(labels, sampleSize(labels.length), labels.length);
    for (int i = 0; i < symbols.length; i++) symbols[i] = Math.min(symbols[i], k);
    return symbols;
  }

  private static int[] placesOf(IntList chosen, int labels) {
    Partition words = words(labels);
    int sample = sampleSize(labels);
    return chosen
        .intStream()
        .flatMap(
            word -> IntStream.range(sample + words.first(word), sample + words.first(word + 1)))
        .toArray();
  }

  /** The first message from the bank that has the labels. */
  public byte[] sample(int[] labels) {
    BitWriter out = new BitWriter(new ByteWriter().writeInt(check(labels)));
    Arrays.stream(labels, 0, sampleSize(labels.length))
        .forEach(label -> out.put(label, BitWriter.widthBelow(limit)));
    return Envelope.seal(SAMPLE, 1, out.finish().toArray());
  }

  /** Whether a wish will be followed by failures. */
  public static boolean asksForSyndromes(byte[] wish) {
    return Envelope.read(WISH, 1, wish).readByte() > 0;
  }

  public byte[] answerWish(int[] labels, byte[] wish) {
    int count = Envelope.read(WISH, 1, wish).readByte();
    if (count == 0)
      return GhostLabels.encode(limit, labels, sampleSize(labels.length), labels.length);
    int[] symbols = symbols(labels);
    Partition words = words(labels.length);
    BitWriter out = new BitWriter(new ByteWriter());
    for (int word = 0; word < words.ranks(); word++) {
      for (int syndrome :
          code.syndromes(symbols, words.first(word), words.first(word + 1), count)) {
        out.put(syndrome, code.bits());
      }
    }
    return Envelope.seal(SYNDROMES, 1, out.finish().toArray());
  }

  /** Whether failures need an answer. */
  public static boolean hasFailures(byte[] failures) {
    return Envelope.read(FAILURES, 1, failures).remaining() > 0;
  }

  public byte[] answerFailures(int[] labels, byte[] failures) {
    IntList failed = new IntArrayList();
    int words = words(labels.length).ranks();
    for (ByteReader in = Envelope.read(FAILURES, 1, failures); in.remaining() > 0; ) {
      int word = in.readVarInt();
      if (word >= words || failed.size() == words)
        throw new FormatException("a list has only " + words + " words");
      failed.add(word);
    }
    int[] rest = Tables.select(labels, placesOf(failed, labels.length));
    return GhostLabels.encode(limit, rest, 0, rest.length);
  }

  /** The payer's end for one list. It mends {@code guess} in place. */
  public Guess guess(int[] guess, byte[] sample) {
    return new Guess(guess, sample);
  }

  /** A payer's guess on its way to the true labels. */
  public final class Guess {
    private final int[] labels;
    private final int sample;
    private final int check;
    private final IntList failed = new IntArrayList();
    private int wrong;
    private int syndromes;

    private Guess(int[] guess, byte[] message) {
      this.labels = guess;
      this.sample = sampleSize(guess.length);
      ByteReader fields = Envelope.read(SAMPLE, 1, message);
      this.check = fields.readInt();
      BitReader in = new BitReader(fields);
      for (int i = 0; i < sample; i++) {
        int label = in.getBelow(limit);
        wrong += label == labels[i] ? 0 : 1;
        labels[i] = label;
      }
      fields.expectEnd();
    }

    /** The share of all these samples that was guessed wrong. */
    public static double errorRate(List<Guess> all) {
      return all.stream().mapToLong(guess -> guess.wrong).sum()
          / (1.0 + all.stream().mapToLong(guess -> guess.sample).sum());
    }

    /** {@code usualRate} is the {@link #errorRate} of all the payer's lists. */
    public byte[] wish(double usualRate) {
      double rate = (wrong + 0.5 + WEIGHT_OF_OTHERS * usualRate) / (sample + 1 + WEIGHT_OF_OTHERS);
      int length = words(labels.length).count(0);
      double variance =
          length * rate * (1 - rate) * (1 + length / (2.0 * (sample + WEIGHT_OF_OTHERS)));
      int needed = code.syndromesFor((int) Math.ceil(length * rate + MARGIN * Math.sqrt(variance)));
      long kinds = Arrays.stream(labels, 0, Math.min(labels.length, 4 * k)).distinct().count();
      syndromes =
          needed < length && needed * code.bits() < length * (BitWriter.widthBelow((int) kinds) - 1)
              ? needed
              : 0;
      return Envelope.seal(WISH, 1, new byte[] {(byte) syndromes});
    }

    /** Takes the answer to the wish. Returns the failures, unless it has had all labels. */
    public Optional<byte[]> hear(byte[] answer) {
      if (syndromes == 0) {
        GhostLabels.decode(answer, limit, labels, sample, labels.length);
        return Optional.empty();
      }
      ByteReader fields = Envelope.read(SYNDROMES, 1, answer);
      BitReader in = new BitReader(fields);
      int[] symbols = symbols(labels);
      int[] heard = new int[syndromes];
      Partition words = words(labels.length);
      ByteWriter out = new ByteWriter();
      for (int word = 0; word < words.ranks(); word++) {
        for (int j = 0; j < syndromes; j++) heard[j] = (int) in.get(code.bits());
        if (!code.mendInPlace(symbols, words.first(word), words.first(word + 1), heard)) {
          failed.add(word);
          out.writeVarInt(word);
        }
      }
      fields.expectEnd();
      for (int i = 0; i < symbols.length; i++) {
        if (symbols[i] < k) labels[sample + i] = symbols[i];
      }
      return Optional.of(Envelope.seal(FAILURES, 1, out.toArray()));
    }

    public boolean awaitsRest() {
      return !failed.isEmpty();
    }

    public void hearRest(byte[] answer) {
      int[] places = placesOf(failed, labels.length);
      int[] rest = new int[places.length];
      GhostLabels.decode(answer, limit, rest, 0, rest.length);
      for (int i = 0; i < rest.length; i++) labels[places[i]] = rest[i];
    }

    /** The true labels, once all has been heard. */
    public int[] labels() {
      if (check(labels) != check) {
        throw new FormatException("the labels of a peer's accounts do not match their check sum");
      }
      return labels;
    }
  }
}
