package org.crosscut.bank.round.names;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Alignment;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.NameSource;
import org.crosscut.bank.align.Roll;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * Makes a range's {@link RowMap}, beside its other work. Most of that needs no pair, and is done
 * while the share is read from disk. Each range does all of it and sends the same messages, so
 * neither waits for the other, or for its leader's cores. See journal/speaker.md.
 */
public final class Naming implements AutoCloseable {
  private final RoundSpec spec;
  private final int bank;
  private final Brief brief;
  private final Courier courier;
  private final Voters voters;
  private final Progress progress;
  private final NameSource names;
  private final BlockingQueue<Numbers> numbered = new ArrayBlockingQueue<>(1);
  private final Aside<RowMap> work;

  /** Greets the peers, and begins. */
  public Naming(
      RoundSpec spec, int bank, Brief brief, Courier courier, Voters voters, Progress progress) {
    this.spec = spec;
    this.bank = bank;
    this.brief = brief;
    this.courier = courier;
    this.voters = voters;
    this.progress = progress;
    this.names = new NameSource(brief.accounts(), voters::namePage);
    this.work = new Aside<>("names", this::run);
  }

  /** Only the first call counts, since every team numbers the vertices alike. */
  public void hear(Numbers numbers) {
    var _ = numbered.offer(numbers);
  }

  /** Waits for {@link #hear}, and for the peers. */
  public RowMap map() {
    return work.await();
  }

  private RowMap run() {
    List<Long> cuts = new ArrayList<>();
    List<Roll> rolls = new ArrayList<>();
    List<int[]> mirrored;
    try (var _ = progress.span("pseudonyms")) {
      // The other range can answer the peers without these, but not without this one's rates.
      mirrored =
          Parallel.behind(() -> {
            rolls.addAll(hashAndSort(cuts));
            int[] own = rolls.get(bank).id();
            return new MirroredPayees(voters, spec, own, brief.accounts()).byPeer();
          });
    }
    Numbers numbers = awaitNumbers();
    Alignment agreed;
    try (var _ = progress.span("alignment")) {
      agreed = align(rolls, mirrored, numbers.liveIds());
    }
    try (var _ = progress.span("seats")) {
      int[][] ghosts = rolls.stream().map(Roll::id).toArray(int[][]::new);
      ghosts[bank] = new int[0];
      rolls.clear();
      return new RowMap(new Seating(numbers, cuts, agreed, ghosts), names);
    }
  }

  /** It also adds each bank's cut to the list. */
  private List<Roll> hashAndSort(List<Long> cuts) {
    brief.greeting().send(courier, bank, spec.hub());
    Directory directory = new Directory(brief.accounts());
    List<Greeting> greetings = brief.greeting().withPeers(courier, bank, spec.hub());
    greetings.forEach(greeting -> cuts.add(greeting.cut()));
    directory.read(spec, greetings, voters);
    return Rolls.of(directory, bank, spec.hub());
  }

  private Numbers awaitNumbers() {
    try {
      return numbered.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for the share", e);
    }
  }

  /** Leaves only the ghosts in the peers' rolls. */
  private Alignment align(List<Roll> rolls, List<int[]> mirrored, long[] live) {
    Parallel.forEach(
        rolls.size(),
        peer -> {
          if (peer != bank) rolls.set(peer, Rolls.among(rolls.get(peer), live));
        });
    int[] own = rolls.get(bank).id();
    BitSet inShare = Indices.setWhere(own.length, place -> Bits.has(live, own[place]));
    long ghosts = rolls.stream().mapToLong(Roll::size).sum() - own.length;
    ShareMemory memory = new ShareMemory(brief.accounts(), inShare.cardinality(), ghosts, 0);
    return new Aligner(spec, courier, bank, brief.greeting().hasher(), rolls, names)
        .run(
            inShare,
            mirrored,
            (paid, unmirrored) -> progress.expect(memory.peakBytes(paid, unmirrored)));
  }

  @Override
  public void close() {
    work.stop();
    names.close();
  }
}
