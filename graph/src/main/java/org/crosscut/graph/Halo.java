package org.crosscut.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.jspecify.annotations.Nullable;

/**
 * The ids of other ranks that this one reads, with the means to fetch their values. Their slots
 * follow the owned ones, in the order of the ids. Both sides know them as sets of bits, which is
 * three bits for each id of the whole range. Making it and each refresh are collective.
 *
 * <p>Ids that are {@linkplain #add added} later have the last slots, as a halo of their own.
 */
public final class Halo {
  /** The values of so many of an owner's ids are coded together, as one <em>stretch</em>. */
  static final int STRETCH = 1 << 16;

  /** The stretches of one exchange, to all ranks together. This bounds the messages in the heap. */
  private static final int STRETCHES_A_WAVE = 1 << 10;

  private static final int IDS_AT_ONCE = 1 << 10;
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final byte[] NOTHING = new byte[0];

  private final Team team;
  private final Partition partition;
  private final int first;
  private final int owned;
  private final Distinct ids;

  /** The slot of the first of them. */
  private final int base;

  private @Nullable Halo late;

  /** How many are below the owned ones. */
  private final int below;

  /** For each rank, a bit for each owned id that it reads; or no word, if it reads none. */
  private final List<long[]> served;

  /** Makes the bytes of one stretch for one rank. */
  private interface Packer {
    byte[] pack(int rank, int stretch, Scratch scratch);
  }

  /** Reads those that one rank has made. */
  private interface Unpacker {
    void unpack(int rank, int stretch, ByteReader in, Scratch scratch);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Scratch(int[] places, int[] numbers) {}

  /** Takes over the ids, which may include owned ones. A team of one does not look at them. */
  public Halo(Team team, Partition partition, Distinct named) {
    this(team, partition, named, partition.count(team.rank()));
  }

  private Halo(Team team, Partition partition, Distinct named, int base) {
    this.base = base;
    this.team = team;
    this.partition = partition;
    this.first = partition.first(team.rank());
    this.owned = partition.count(team.rank());
    this.ids = team.size() == 1 ? new Distinct(0) : named;
    ids.remove(first, team.size() == 1 ? first : first + owned);
    ids.number();
    this.below = ids.numberOf(first);
    byte[][] wanted = team.exchange(Parallel.map(team.size(), this::wanted).toArray(byte[][]::new));
    this.served = Parallel.map(wanted.length, rank -> served(wanted[rank]));
  }

  /** Gives slots to those of the ids that have none, and moves no other. Collective, and once. */
  void add(int[] more) {
    int[] newcomers = Arrays.stream(more).filter(id -> !isOwned(id) && !has(id)).toArray();
    if (Collectives.sum(team, newcomers.length) == 0) return;
    Distinct named = new Distinct(partition.total());
    named.addAll(newcomers, 0, newcomers.length);
    late = new Halo(team, partition, named, slots());
  }

  private boolean isOwned(int id) {
    return id >= first && id - first < owned;
  }

  private boolean has(int id) {
    return ids.oneIfHas(id) > 0;
  }

  /** Of an id that is owned or in the halo. */
  int slotOf(int id) {
    if (isOwned(id)) return id - first;
    return late == null || has(id) ? base + ids.numberOf(id) : late.slotOf(id);
  }

  private byte[] wanted(int rank) {
    int count = rank == team.rank() ? 0 : firstSlot(rank + 1) - firstSlot(rank);
    return count == 0
        ? NOTHING
        : writeBits(ids.bits(partition.first(rank), partition.first(rank + 1)), count);
  }

  private long[] served(byte[] wanted) {
    return wanted.length == 0 ? new long[0] : readBits(new ByteReader(wanted), owned);
  }

  /** Words in which so many bits are set: as they are, or as a list if that is shorter. */
  private static byte[] writeBits(long[] bits, int count) {
    if (count == 0) return NOTHING;
    if (count > bits.length * Long.BYTES) {
      return new ByteWriter().writeBoolean(true).writeBytes(Packed.of(bits)).toArray();
    }
    int[] list = new int[count];
    list(bits, 0, bits.length, list);
    return new ByteWriter().writeBoolean(false).writeBytes(Narrow.of(list)).toArray();
  }

  private static long[] readBits(ByteReader in, int length) {
    if (in.readBoolean()) return Packed.longs(in.readBytes());
    long[] bits = new long[Math.ceilDiv(length, Long.SIZE)];
    for (int v : Narrow.ints(in.readBytes())) {
      bits[v / Long.SIZE] |= 1L << v;
    }
    return bits;
  }

  /** Lists the bits of some words, and returns their number. */
  private static int list(long[] words, int from, int to, int[] into) {
    int count = 0;
    for (int word = from; word < Math.min(to, words.length); word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        into[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  /** Owned ones included. */
  public int slots() {
    return late == null ? base + ids.count() : late.slots();
  }

  private int firstSlot(int rank) {
    return base + ids.numberOf(partition.first(rank));
  }

  private int firstSlot(int rank, int stretch) {
    long before = Math.min((long) stretch * STRETCH, partition.count(rank));
    return base + ids.numberOf(partition.first(rank) + (int) before);
  }

  int globalId(int slot) {
    if (slot < owned) return first + slot;
    return late != null && slot >= late.base ? late.globalId(slot) : ids.id(slot - base);
  }

  /** Whether the first slot has the lower global id. */
  boolean precedes(int slot, int other) {
    return late != null && Math.max(slot, other) >= late.base
        ? globalId(slot) < globalId(other)
        : place(slot) < place(other);
  }

  /** A number that ascends with the slot's global id. */
  private int place(int slot) {
    int isBelow = ~(slot - owned) & (slot - owned - below);
    return slot - ((owned + below) & isBelow >> 31);
  }

  /** Replaces each id in {@code [from, to)}, which is owned or was first named, by its slot. */
  public void toSlotsInPlace(int[] values, int from, int to) {
    if (team.size() == 1) {
      return;
    }
    int[] outside = new int[IDS_AT_ONCE];
    int[] numbers = new int[IDS_AT_ONCE];
    long[] scratch = new long[IDS_AT_ONCE];
    Hoist.arrays(values, ids);
    for (int next = from; next < to; ) {
      // Listed without a branch, their look-ups miss the cache many at once.
      int count = 0;
      for (int end = next + Math.min(to - next, IDS_AT_ONCE); next < end; next++) {
        int own = values[next] - first;
        values[next] = own;
        outside[count] = next;
        count += (own | (owned - 1 - own)) >>> 31;
      }
      for (int i = 0; i < count; i++) {
        numbers[i] = values[outside[i]] + first;
      }
      ids.numbersInPlace(numbers, count, scratch);
      for (int i = 0; i < count; i++) {
        values[outside[i]] = owned + numbers[i];
      }
    }
  }

  /** Fills the halo's slots with their owners' values. */
  public void refresh(int[] bySlot) {
    refresh(BySlot.of(bySlot));
  }

  void refresh(BySlot values) {
    int stretches = STRETCHES_A_WAVE / values.width() / Math.min(team.size(), Byte.SIZE);
    refresh(values, Math.max(1, stretches), _ -> true);
    if (late != null) late.refresh(values);
  }

  /** Of the stretches whose first owned vertex is chosen, in one exchange, and before any add. */
  void refreshSome(BySlot values, IntPredicate isChosen) {
    refresh(values, Integer.MAX_VALUE, isChosen);
  }

  private void refresh(BySlot values, int stretchesAWave, IntPredicate isChosen) {
    int width = values.width();
    exchange(
        width,
        stretchesAWave,
        (rank, stretch, scratch) -> {
          if (!isChosen.test(stretch * STRETCH)) return NOTHING;
          int word = stretch * (STRETCH / Long.SIZE);
          int count = list(served.get(rank), word, word + STRETCH / Long.SIZE, scratch.numbers);
          for (int i = width == 1 ? -1 : count * width - 1; i >= 0; i--) {
            scratch.numbers[i] = scratch.numbers[i / width] * width + i % width;
          }
          return pack(values, count * width, scratch, new ByteWriter());
        },
        (rank, stretch, in, scratch) -> {
          int from = firstSlot(rank, stretch) * width;
          int count = firstSlot(rank, stretch + 1) * width - from;
          for (int i = 0; i < count; i++) {
            scratch.places[i] = from + i;
          }
          unpack(values, count, scratch, in);
        });
  }

  /** A stretch has the changed ids' places among those served, and then their values. */
  void refreshChanged(BySlot values, long[] changed) {
    exchange(
        1,
        Integer.MAX_VALUE,
        (rank, stretch, scratch) -> {
          int count = listChanged(served.get(rank), changed, stretch, scratch);
          ByteWriter out = new ByteWriter();
          return count == 0
              ? NOTHING
              : pack(values, count, scratch, out.writeBytes(Narrow.of(scratch.places, 0, count)));
        },
        (rank, stretch, in, scratch) -> {
          int count = Narrow.unpack(in.readBytes(), scratch.places, 0);
          for (int i = 0, from = firstSlot(rank, stretch); i < count; i++) {
            scratch.places[i] += from;
          }
          unpack(values, count, scratch, in);
        });
    if (late != null) late.refreshChanged(values, changed);
  }

  /** Marks the slots whose owners have marked them. A stretch has a bit for each id served. */
  void refreshMarks(long[] marks, long[] bySlot) {
    exchange(
        1,
        Integer.MAX_VALUE,
        (rank, stretch, _) -> packMarks(served.get(rank), marks, stretch),
        (rank, stretch, in, _) -> {
          int first = firstSlot(rank, stretch);
          long[] bits = readBits(in, firstSlot(rank, stretch + 1) - first);
          for (int i = 0; i < bits.length; i++) {
            or(bySlot, first / Long.SIZE + i, bits[i] << first);
            or(bySlot, first / Long.SIZE + i + 1, bits[i] >>> 1 >>> ~first);
          }
        });
    if (late != null) late.refreshMarks(marks, bySlot);
  }

  private static void or(long[] words, int word, long bits) {
    if (bits != 0) {
      var _ = (long) WORDS.getAndBitwiseOr(words, word, bits);
    }
  }

  private static byte[] packMarks(long[] served, long[] marks, int stretch) {
    int from = stretch * (STRETCH / Long.SIZE);
    int to = Math.min(from + STRETCH / Long.SIZE, Math.min(served.length, marks.length));
    long[] bits = new long[Math.max(0, to - from) + 1];
    int length = 0;
    int count = 0;
    for (int word = from; word < to; length += Long.bitCount(served[word++])) {
      if ((marks[word] & served[word]) == 0) continue;
      long some = Long.compress(marks[word], served[word]);
      bits[length / Long.SIZE] |= some << length;
      bits[length / Long.SIZE + 1] |= some >>> 1 >>> ~length;
      count += Long.bitCount(some);
    }
    return writeBits(Arrays.copyOf(bits, Math.ceilDiv(length, Long.SIZE)), count);
  }

  private static int listChanged(long[] served, long[] changed, int stretch, Scratch into) {
    int count = 0;
    int from = stretch * (STRETCH / Long.SIZE);
    int to = Math.min(from + STRETCH / Long.SIZE, Math.min(served.length, changed.length));
    for (int word = from, before = 0; word < to; before += Long.bitCount(served[word++])) {
      for (long bits = served[word] & changed[word]; bits != 0; bits &= bits - 1) {
        into.places[count] = before + Long.bitCount(served[word] & (Long.lowestOneBit(bits) - 1));
        into.numbers[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  private static byte[] pack(BySlot values, int count, Scratch scratch, ByteWriter out) {
    if (count == 0) {
      return NOTHING;
    }
    values.reader().readInPlace(scratch.numbers, count);
    Repeats.write(scratch.numbers, count, scratch.places, out);
    return out.toArray();
  }

  private static void unpack(BySlot values, int count, Scratch scratch, ByteReader in) {
    Repeats.read(in, scratch.numbers, count);
    values.writer().write(scratch.places, scratch.numbers, count);
  }

  private void exchange(int width, int stretchesAWave, Packer packer, Unpacker unpacker) {
    int longest = 0;
    for (int rank = 0; team.size() > 1 && rank < team.size(); rank++) {
      longest = Math.max(longest, partition.count(rank));
    }
    int room = Math.multiplyExact(Math.min(longest, STRETCH), width);
    Pool<Scratch> scratch = new Pool<>(() -> new Scratch(new int[room], new int[room]));
    for (int from = 0, all = Math.ceilDiv(longest, STRETCH), count; from < all; from += count) {
      count = Math.min(stretchesAWave, all - from);
      unpackWave(team.exchange(packWave(from, count, packer, scratch)), from, unpacker, scratch);
    }
  }

  /** A message has each stretch that is not empty, after its place in the wave. */
  private byte[][] packWave(int from, int count, Packer packer, Pool<Scratch> pool) {
    List<byte[]> packed =
        Parallel.map(
            team.size() * count,
            i -> {
              if (served.get(i / count).length == 0) {
                return NOTHING;
              }
              byte[] body = pool.lend(scratch -> packer.pack(i / count, from + i % count, scratch));
              return body.length == 0
                  ? NOTHING
                  : new ByteWriter().writeVarInt(i % count).writeBytes(body).toArray();
            });
    byte[][] messages = new byte[team.size()][];
    Arrays.setAll(
        messages,
        r -> Packed.join(packed.subList(r * count, (r + 1) * count).toArray(byte[][]::new)));
    return messages;
  }

  private static void unpackWave(
      byte[][] arrived, int from, Unpacker unpacker, Pool<Scratch> pool) {
    record Piece(int rank, int stretch, ByteReader in) {}
    List<Piece> pieces = new ArrayList<>();
    for (int rank = 0; rank < arrived.length; rank++) {
      for (ByteReader in = new ByteReader(arrived[rank]); in.remaining() > 0; ) {
        int stretch = from + in.readVarInt();
        int length = in.readVarInt();
        ByteReader body = new ByteReader(arrived[rank], in.position(), in.position() + length);
        pieces.add(new Piece(rank, stretch, body));
        in.skip(length);
      }
    }
    Parallel.forEach(
        pieces.size(),
        i -> {
          Piece piece = pieces.get(i);
          pool.use(scratch -> unpacker.unpack(piece.rank, piece.stretch, piece.in, scratch));
        });
  }
}
