package org.crosscut.bank.round.names;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Alignment;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.NameBins;
import org.crosscut.bank.align.NameSource;
import org.crosscut.bank.align.Roll;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.round.Shelf;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * The speaker's part of a round: all that needs hashes of names. It hears from the ranges which
 * accounts have pairs, agrees the ghosts with the peers, and tells the ranges the order of
 * pseudonyms. It knows the ledger's ids, and nothing of vertices.
 *
 * <p>The {@link Shelf}'s topics, in their order:
 *
 * <pre>
 * names/live      from the ranges, a bit for each id
 * names/cuts      each bank's log position
 * names/ghosts/P  the ids in the list of ghosts at a peer
 * names/rows      by pseudonym, the ids of the own accounts that are vertices
 * names/paid/P    the pseudonyms that a peer pays
 * names/added     how many pages follow
 * names/added/N   names that only peers knew, which have the ids after the ledger's
 * </pre>
 */
public record Naming(
    RoundSpec spec, int bank, Brief brief, Courier courier, Voters voters, Shelf shelf) {
  static final String LIVE = "names/live";
  static final String CUTS = "names/cuts";
  static final String GHOSTS = "names/ghosts/";
  static final String ROWS = "names/rows";
  static final String PAID = "names/paid/";
  static final String ADDED = "names/added";

  private static final int ADDED_A_PAGE = 1 << 16;

  /** Returns once all is on the shelf. Another run puts the same there. */
  public void run(Progress progress) {
    begin(progress).run();
  }

  /**
   * Does most of the work, which needs nothing from the ranges and waits only for the peers' keys.
   * Returns the rest, to be run once.
   */
  public Runnable begin(Progress progress) {
    List<Roll> rolls;
    try (var _ = progress.span("pseudonyms")) {
      rolls = new ArrayList<>(hashAndSort());
    }
    return () -> {
      try (NameSource names = new NameSource(brief.accounts(), voters::namePage)) {
        Alignment agreed = align(rolls, names, progress);
        rolls.clear();
        tell(agreed, names);
      }
    };
  }

  private Alignment align(List<Roll> rolls, NameSource names, Progress progress) {
    long[] live = shelf.longs(LIVE);
    try (var _ = progress.span("alignment")) {
      Parallel.forEach(
          rolls.size(),
          peer -> {
            if (peer != bank) rolls.set(peer, Rolls.among(rolls.get(peer), live));
          });
      int[] own = rolls.get(bank).id();
      BitSet inShare = Indices.setWhere(own.length, place -> Bits.has(live, own[place]));
      long ghosts = 0;
      for (int peer = 0; peer < rolls.size(); peer++) {
        int[] ids = peer == bank ? new int[0] : rolls.get(peer).id();
        PackedLists.ANY.put(shelf, GHOSTS + peer, ids);
        ghosts += ids.length;
      }
      ShareMemory memory = new ShareMemory(brief.accounts(), inShare.cardinality(), ghosts, 0);
      MirroredPayees mirrored = new MirroredPayees(voters, spec, own, brief.accounts());
      return new Aligner(courier, bank, brief.greeting().hasher(), rolls, names)
          .run(
              inShare,
              mirrored::byPeer,
              (paid, unmirrored) -> progress.expect(memory.peakBytes(paid, unmirrored)));
    }
  }

  private List<Roll> hashAndSort() {
    brief.greeting().send(courier, bank, spec.hub());
    Directory directory = new Directory(brief.accounts());
    List<Greeting> greetings = brief.greeting().withPeers(courier, bank, spec.hub());
    shelf.put(CUTS, greetings.stream().mapToLong(Greeting::cut).toArray());
    directory.read(spec, greetings, voters);
    return Rolls.of(directory, bank, spec.hub());
  }

  private void tell(Alignment agreed, NameSource names) {
    // Names that only peers knew were numbered as they came, which another run would not repeat.
    int[] ids = agreed.id();
    int known = brief.accounts();
    int[] added = Indices.where(ids.length, pseudonym -> ids[pseudonym] >= known);
    int[] placeOfAdded = new int[names.ids() - known];
    Arrays.fill(placeOfAdded, -1);
    for (int place = 0; place < added.length; place++) {
      placeOfAdded[ids[added[place]] - known] = place;
      ids[added[place]] = known + place;
    }
    PackedLists.ANY.put(shelf, ROWS, ids);
    for (int peer = 0; peer < agreed.paidBy().length; peer++) {
      PackedLists.RISING.put(shelf, PAID + peer, agreed.paidBy()[peer]);
    }
    int pages = Math.ceilDiv(added.length, ADDED_A_PAGE);
    shelf.put(ADDED, new int[] {pages});
    if (pages == 0) return;
    try (NameBins bins =
        new NameBins(
            names,
            id -> id < known ? -1 : placeOfAdded[id - known],
            pages,
            (place, _, _, _) -> place / ADDED_A_PAGE)) {
      for (int page = 0; page < pages; page++) {
        shelf.put(ADDED + "/" + page, inOrder(bins.read(page)));
      }
    }
  }

  private static byte[] inOrder(NameBins.Bin bin) {
    int[] nameAt = new int[bin.tags().length];
    for (int name = 0; name < nameAt.length; name++) nameAt[bin.tags()[name] % ADDED_A_PAGE] = name;
    ByteWriter out = new ByteWriter(bin.names().bytes().length);
    for (int name : nameAt) bin.names().write(name, out);
    return out.toArray();
  }

  /** The names of the ledger's ids and of those after them, for a range. */
  static NameSource namesFrom(Shelf shelf, int accounts, Voters voters) {
    NameSource names = new NameSource(accounts, voters::namePage);
    try {
      for (int page = 0, pages = shelf.ints(ADDED)[0]; page < pages; page++) {
        List<byte[]> some = new ArrayList<>();
        ByteReader in = new ByteReader(shelf.bytes(ADDED + "/" + page));
        while (in.remaining() > 0) some.add(in.readBytes());
        names.add(some);
      }
      return names;
    } catch (RuntimeException | Error e) {
      names.close();
      throw e;
    }
  }
}
