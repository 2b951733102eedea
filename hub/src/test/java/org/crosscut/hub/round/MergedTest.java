package org.crosscut.hub.round;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Patch;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.SplitPage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.Groundwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The merge against the plain sum of the edges that the banks uploaded. */
@Timeout(120)
class MergedTest {
  private static final int[] ROWS = {2 * EdgePage.ROWS + 9, 0, 40, EdgePage.ROWS};
  private static final int BANKS = ROWS.length;

  /** So few that many pairs pay each other, and that each has a long row. */
  private static final int BUSY_ROWS = 20;

  private static final int ROSTER_PAGE = EdgePage.ROWS / 2;

  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, List.of("a"), true, Weighting.AMOUNT);

  /** By bank, the blocks that its pages are split by. One without any sends them whole. */
  private Map<Integer, int[]> split = Map.of();

  /** Of the far pairs on split pages, those that have early parts. If negative, none has. */
  private double earlyShare = -1;

  private boolean isLayered;

  private final SplittableRandom random = new SplittableRandom(1);
  private EdgeList all = new EdgeList();
  private final Map<List<Integer>, Float> paid = new HashMap<>();
  private final Map<String, CompletableFuture<byte[]>> mail = new ConcurrentHashMap<>();
  private List<Sealed> uploads = uploads(0);

  private final Courier courier =
      new Courier() {
        @Override
        public void send(int site, String topic, byte[] body) {}

        @Override
        public byte[] receive(int site, String topic) {
          try {
            return slot(site, topic).get();
          } catch (InterruptedException | ExecutionException e) {
            throw new Aborted("called off", e);
          }
        }
      };

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "7, 0", "17, 0", "1, 0.3", "2, 0.3", "7, 0.00002", "17, 0.01"})
  void anyTeamBuildsTheSumOfTheUploads(int ranks, double patched) {
    if (patched > 0) uploads = uploads(patched);
    assertMerged(ranks);
  }

  /** The first bank's blocks cross pages and ranks, and the last bank is of an earlier release. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, 5, 0.9",
    "2, 0, 40000, -1",
    "3, 0.3, 65540, 0.5",
    "7, 0.01, 32768, 1",
    "17, 0, 20, 0"
  })
  void andOfSplitPagesBesideWholeOnes(int ranks, double patched, int secondBlock, double early) {
    earlyShare = early;
    split = Map.of(0, new int[] {0, secondBlock, ROWS[0]}, 2, new int[] {0, 1, 1, 30, ROWS[2]});
    uploads = uploads(patched);
    assertMerged(ranks);
  }

  @Test
  void rowsAreWrittenBeforeALaterNearPartHasCome() {
    split = Map.of(0, new int[] {0, ROWS[0]}, 3, new int[] {0, ROWS[3]});
    uploads = uploads(0);
    IntStream.range(0, BANKS).forEach(this::post);
    List<byte[]> parts = uploads.getLast().parts();
    CompletableFuture<byte[]> late = new CompletableFuture<>();
    mail.put("3 " + Upload.partTopic(parts.size() - 1), late);
    Tiling tiling = new Tiling(ROWS, 1);
    Delivery delivery = delivery(() -> {});
    int[][] ghosts = new Ghosts(Team.SOLO, layout(), tiling, delivery).tables(tiling);
    try (Uploaded uploaded = new Uploaded(0, layout(), tiling, ghosts, delivery, Progress.NONE)) {
      Strips strips =
          new Strips(SPEC, Team.SOLO, layout(), tiling, uploaded, delivery, Progress.NONE);
      try (Aside<Strips.Written> writing = new Aside<>("writing", strips::write)) {
        assertTrue(strips.isWritten(List.of(new Waves.Range(0, 2 * EdgePage.ROWS))));
        late.completeExceptionally(new Aborted("the read failed"));
        assertThrows(Aborted.class, writing::await);
      }
    }
  }

  /** Its pairs would be near in one part and far in the other. */
  @Test
  void partsOfAPageThatDisagreeOnItsBlocksFail() {
    split = Map.of(2, new int[] {0, 5, ROWS[2]});
    Sealed other = uploads(0).get(2);
    split = Map.of(2, new int[] {0, 30, ROWS[2]});
    uploads = uploads(0);
    int near = other.parts().size() - 1;
    slot(2, Upload.partTopic(near)).complete(other.parts().get(near));
    IntStream.range(0, BANKS).forEach(this::post);
    FormatException found = assertThrows(FormatException.class, () -> merge(Team.SOLO));
    assertEquals("the parts of page 0 of bank 2 disagree on its blocks", found.getMessage());
  }

  @Test
  void aPairThatOneBankListsTwiceFails() {
    int code = EntryCode.ofStep(3);
    long[] keys = {7L << EntryCode.BITS | code, 7L << EntryCode.BITS | (code + 2)};
    int[] start = new int[Graph.PAGE_ROWS + 1];
    Arrays.fill(start, 1, start.length, keys.length);
    assertThrows(
        FormatException.class,
        () -> new Twins().join(keys, 2, 0, start, new int[] {7, 7}, new int[] {code, code + 2}));
  }

  /** Banks of release 0.6 send their inner pairs first. */
  @Test
  void andOfPagesInTwoLayers() {
    isLayered = true;
    uploads = uploads(0);
    assertMerged(2);
  }

  private void assertMerged(int ranks) {
    IntStream.range(0, BANKS).forEach(this::post);
    LocalTeams.run(
        ranks,
        team -> {
          Merged merged = merge(team);
          Tiling tiling = merged.tiling();
          assertTrue(merged.isOf(indexes(merged.layout())));
          Graph found = merged.graph().inHeap();
          Graph expected =
              Graph.build(team, tiling.vertices(), team.rank() == 0 ? List.of(all) : List.of());
          assertArrayEquals(expected.start(), found.start());
          assertArrayEquals(sortedRows(expected), sortedRows(found));
          // A block that crosses ranks is in the halo before its edges are known.
          int spare = split.isEmpty() ? 0 : ROWS[0];
          assertEquals(expected.slots() + spare / 2.0, found.slots(), spare / 2.0);
          assertHaloIsServed(found);
          assertSightings(merged);
          assertPaidByOtherBanks(merged);
          return true;
        });
  }

  @Test
  void earlyBanksAreReadBeforeTheSlowestHasSentAnything() {
    IntStream.range(1, BANKS).forEach(this::post);
    int earlyPages = IntStream.of(ROWS).skip(1).map(EdgePage::count).sum();
    AtomicInteger read = new AtomicInteger();
    delivery(() -> {})
        .fetch(
            pagesOf(Team.SOLO),
            (_, _) -> {
              if (read.incrementAndGet() == earlyPages) {
                post(0);
              }
            });
    assertEquals(earlyPages + EdgePage.count(ROWS[0]), read.get());
  }

  /** The first rank has the first bank's pages, and the last rank the last bank's. */
  @Test
  void aRankSendsItsFarEdgesBeforeAnothersLastPageHasCome() {
    IntStream.range(0, BANKS).forEach(this::post);
    List<byte[]> parts = uploads.getFirst().parts();
    CompletableFuture<byte[]> late = new CompletableFuture<>();
    mail.put("0 " + Upload.partTopic(layout().rosterPages(0)), late);
    Progress releasing =
        new Progress() {
          @Override
          public void stage(String name) {}

          @Override
          public Span span(String name) {
            return () -> {
              if (name.equals("far weights")) late.complete(parts.get(layout().rosterPages(0)));
            };
          }
        };
    LocalTeams.run(2, team -> Merged.of(SPEC, team, delivery(() -> {}), releasing));
    assertTrue(late.isDone());
  }

  @Test
  void aRefusalReachesEveryRankWhileBanksHoldTheirPartsBack() {
    IntStream.range(0, BANKS).forEach(b -> slot(b, Upload.TOPIC).complete(uploads.get(b).index()));
    Runnable refuse =
        () -> {
          throw new Refusal("too large");
        };
    LocalTeams.run(
        3,
        team ->
            assertThrows(Refusal.class, () -> delivery(refuse).fetch(pagesOf(team), (_, _) -> {})));
  }

  @Test
  void anUploadOfAnotherSizeThanAnnouncedFails() {
    IntStream.range(0, BANKS).forEach(this::post);
    List<UploadHeader> headers = new ArrayList<>(layout().headers());
    headers.set(0, new UploadHeader(9, headers.getFirst().peers(), Map.of()));
    assertThrows(FormatException.class, () -> indexes(Layout.of(headers, layout()::rosterPages)));
  }

  @Test
  void aRosterThatLacksSomeOfAListFails() {
    UploadHeader header = Upload.open(uploads.getFirst().index(), 1, 0).header();
    Roster none = new Roster(1, new int[ROWS[0]], new int[BANKS][0]);
    List<byte[]> pages = pages(0, header, none, page -> page);
    uploads.set(0, Sealed.of(0, header, inPages(none), pages));
    IntStream.range(0, BANKS).forEach(this::post);
    assertThrows(FormatException.class, () -> merge(Team.SOLO));
  }

  @Test
  void anAuditOfMoreThanOneArrayHoldsIsRefused() {
    byte[] part = new byte[10 << 20];
    Courier large =
        new Courier() {
          @Override
          public void send(int site, String topic, byte[] body) {}

          @Override
          public byte[] receive(int site, String topic) {
            return part;
          }
        };
    List<Upload> many = Collections.nCopies(210, Upload.open(uploads.getFirst().index(), 1, 0));

    Refusal refusal = assertThrows(Refusal.class, () -> AuditGraph.encode(SPEC, many, large));
    assertTrue(String.valueOf(refusal.getMessage()).contains("turn the audit off"));
  }

  @Test
  void eachPartIsFetchedByOneRank() {
    IntStream.range(0, BANKS).forEach(this::post);
    List<Integer> fetched = LocalTeams.run(7, team -> merge(team).entries().size());
    assertEquals(
        uploads.stream().mapToInt(upload -> upload.parts().size()).sum(),
        fetched.stream().mapToInt(Integer::intValue).sum());
  }

  @Test
  void aFailedFetchIsNotTakenForDamage() {
    IntStream.range(0, BANKS).forEach(b -> slot(b, Upload.TOPIC).complete(uploads.get(b).index()));
    slot(0, Upload.partTopic(0)).completeExceptionally(new Aborted("the read failed"));
    assertThrows(Aborted.class, () -> merge(Team.SOLO));
  }

  /** Each entry is its neighbour's id above its weight's bits. */
  private static long[] sortedRows(Graph graph) {
    long[] all = new long[graph.entries()];
    Arrays.setAll(
        all,
        e ->
            (long) graph.globalId(graph.target()[e]) << Integer.SIZE
                | Float.floatToRawIntBits(graph.weight()[e]));
    for (int v = 0; v < graph.owned(); v++) {
      Arrays.sort(all, graph.start()[v], graph.start()[v + 1]);
    }
    return all;
  }

  private static void assertHaloIsServed(Graph graph) {
    int[] ids = IntStream.range(0, graph.slots()).map(graph::globalId).toArray();
    int[] heard = Arrays.copyOf(Arrays.copyOf(ids, graph.owned()), ids.length);
    graph.refresh(heard);
    assertArrayEquals(ids, heard);
    Arrays.fill(heard, graph.owned(), heard.length, 0);
    graph.refreshChanged(heard, changed -> IntStream.range(0, graph.owned()).forEach(changed));
    assertArrayEquals(ids, heard);
    for (int slot = 1; slot < ids.length; slot++) {
      int other = ids.length - slot;
      assertEquals(ids[slot] < ids[other], graph.precedes(slot, other));
    }
  }

  private void assertPaidByOtherBanks(Merged merged) {
    Graph graph = merged.graph();
    graph.forRows((rows, from, to) -> {
      float[] found = rows.paid();
      for (int v = from; v < to; v++) {
        for (int e = rows.start()[v - from]; e < rows.start()[v - from + 1]; e++) {
          List<Integer> pair = List.of(graph.globalId(rows.target()[e]), graph.globalId(v));
          assertEquals(paid.getOrDefault(pair, 0f), found[e]);
        }
      }
    });
  }

  /** Each peer of a vertex's bank has a ghost of it. */
  private static void assertSightings(Merged merged) {
    int row = ROWS[0] - 2;
    BitSet wanted = new BitSet();
    wanted.set(vertex(0, row));
    Team team = merged.graph().team();
    assertArrayEquals(
        IntStream.range(1, BANKS)
            .flatMap(payer -> IntStream.of(payer, ROWS[payer] + row, vertex(0, row)))
            .toArray(),
        Collectives.allGather(team, merged.ghosts().sightings(wanted)));
  }

  private Merged merge(Team team) {
    Delivery delivery = delivery(() -> {});
    Merged merged = Merged.of(SPEC, team, delivery, Progress.NONE);
    List<Upload> indexes = indexes(layout());
    Groundwork ahead = Groundwork.of(merged.graph(), 1, merged.survey(), merged.flood());
    Groundwork patched = Patches.of(merged, indexes, delivery).map(ahead::patched).orElse(ahead);
    assertIsAsIfAnew(patched);
    return merged.patched(patched.graph(), indexes, delivery);
  }

  private static void assertIsAsIfAnew(Groundwork found) {
    Graph graph = found.graph();
    Groundwork anew = Groundwork.of(graph, found.k());
    assertArrayEquals(anew.survey().entriesInBin(), found.survey().entriesInBin());
    for (int v = 0; v < graph.slots(); v++) {
      assertEquals(anew.survey().degree(v), found.survey().degree(v));
      if (v < graph.owned()) assertEquals(anew.survey().top(v), found.survey().top(v));
    }
    assertArrayEquals(anew.islands().members(), found.islands().members());
  }

  private List<Parts.Part> pagesOf(Team team) {
    return new Tiling(ROWS, team.size()).pages(team.rank()).stream().map(layout()::part).toList();
  }

  private Delivery delivery(Runnable admit) {
    Layout layout = layout();
    Supplier<List<Upload>> admission =
        () -> {
          List<Upload> indexes = indexes(layout);
          admit.run();
          return indexes;
        };
    return new Delivery(1, courier, layout, admission);
  }

  private Layout layout() {
    return Layout.of(
        IntStream.range(0, BANKS)
            .mapToObj(b -> Upload.open(uploads.get(b).index(), 1, b).header())
            .toList(),
        bank -> ROWS[bank] / ROSTER_PAGE + 1);
  }

  private List<Upload> indexes(Layout layout) {
    return IntStream.range(0, BANKS)
        .mapToObj(bank -> layout.open(courier.receive(bank, Upload.TOPIC), 1, bank))
        .toList();
  }

  private CompletableFuture<byte[]> slot(int bank, String topic) {
    return mail.computeIfAbsent(bank + " " + topic, _ -> new CompletableFuture<>());
  }

  private void post(int bank) {
    Sealed upload = uploads.get(bank);
    slot(bank, Upload.TOPIC).complete(upload.index());
    for (int number = 0; number < upload.parts().size(); number++) {
      slot(bank, Upload.partTopic(number)).complete(upload.parts().get(number));
    }
  }

  /**
   * Each bank is one block, so a row is its pseudonym. Every row is on every peer's list. Of such a
   * part of the pairs, the pages lack half and have the wrong weight for the others.
   */
  private List<Sealed> uploads(double patched) {
    all = new EdgeList();
    paid.clear();
    List<Sealed> sealed = new ArrayList<>();
    for (int bank = 0; bank < BANKS; bank++) {
      List<UploadHeader.Peer> peers = new ArrayList<>();
      int[][] paidBy = new int[BANKS][];
      for (int peer = 0; peer < BANKS; peer++) {
        paidBy[peer] = IntStream.range(0, peer == bank ? 0 : ROWS[bank]).toArray();
        peers.add(new UploadHeader.Peer(1, peer == bank ? 0 : ROWS[peer], paidBy[peer].length));
      }
      UploadHeader header = new UploadHeader(ROWS[bank], peers, Map.of());
      Roster roster = new Roster(1, new int[ROWS[bank]], paidBy);
      List<byte[]> patch = new ArrayList<>();
      List<byte[]> pages = pages(bank, header, roster, page -> spoiled(page, patched, patch));
      sealed.add(Sealed.of(bank, header, inPages(roster), pages, patch));
    }
    return sealed;
  }

  /** Adds the part that mends it to the patch. */
  private EdgePage spoiled(EdgePage page, double part, List<byte[]> patch) {
    if (part == 0) return page;
    int[] start = new int[page.rows() + 1];
    int[] step = page.step().clone();
    IntArrayList sent = new IntArrayList();
    IntArrayList late = new IntArrayList();
    IntArrayList lateRows = new IntArrayList();
    for (int row = 0; row < page.rows(); start[++row] = sent.size()) {
      for (int e = page.start()[row]; e < page.start()[row + 1]; e++) {
        if (random.nextDouble() < part) {
          late.add(e);
          lateRows.add(page.firstRow() + row);
          step[e]++;
          if (random.nextBoolean()) continue;
        }
        sent.add(e);
      }
    }
    int[] places = late.toIntArray();
    int[] targets = Tables.select(page.target(), places);
    patch.add(
        new Patch(lateRows.toIntArray(), targets, Tables.select(page.step(), places)).encode());
    places = sent.toIntArray();
    return new EdgePage(
        page.firstRow(), start, Tables.select(page.target(), places), Tables.select(step, places));
  }

  private List<byte[]> pages(
      int bank, UploadHeader header, Roster roster, UnaryOperator<EdgePage> asSent) {
    int[] ghostStarts = header.ghostStarts();
    List<EdgePage> pages =
        IntStream.range(0, EdgePage.count(ROWS[bank]))
            .mapToObj(page -> page(bank, page * EdgePage.ROWS, ghostStarts))
            .map(asSent)
            .toList();
    if (isLayered) {
      BiFunction<EdgePage, Boolean, byte[]> pairs =
          (page, isInner) ->
              someOf(page, far -> (far < ROWS[bank]) == isInner)
                  .encodePairs(roster.blockStarts(), ghostStarts[BANKS]);
      return Stream.concat(
              pages.stream().map(page -> pairs.apply(page, true)),
              pages.stream()
                  .map(page ->
                      EdgeLayers.encodeRest(
                          pairs.apply(page, false), EdgeLayers.encodeWeights(page, ROWS[bank]))))
          .toList();
    }
    int[] blocks = split.get(bank);
    if (blocks == null) {
      return pages.stream()
          .map(page -> page.encode(roster.blockStarts(), ghostStarts[BANKS]))
          .toList();
    }
    int targets = ghostStarts[BANKS];
    List<byte[]> early = new ArrayList<>();
    List<SplitPage> parts = new ArrayList<>();
    for (EdgePage page : pages) {
      if (earlyShare < 0) {
        parts.add(SplitPage.of(page, blocks, targets));
      } else {
        early.add(
            SplitPage.early(someOf(page, _ -> random.nextDouble() < earlyShare), blocks, targets));
        parts.add(SplitPage.after(early.getLast(), page, blocks, targets));
      }
    }
    return Stream.of(
            early.stream(), parts.stream().map(SplitPage::far), parts.stream().map(SplitPage::near))
        .flatMap(layer -> layer)
        .toList();
  }

  private static EdgePage someOf(EdgePage page, IntPredicate isTaken) {
    int[] start = new int[page.rows() + 1];
    IntArrayList target = new IntArrayList();
    for (int row = 0; row < page.rows(); start[++row] = target.size()) {
      for (int e = page.start()[row]; e < page.start()[row + 1]; e++) {
        if (isTaken.test(page.target()[e])) target.add(page.target()[e]);
      }
    }
    return new EdgePage(page.firstRow(), start, target.toIntArray(), page.step());
  }

  /** Far shorter pages than a bank's, of which the last may be empty. */
  private static List<byte[]> inPages(Roster roster) {
    int[] rows = roster.rows();
    int length = ROSTER_PAGE;
    return IntStream.rangeClosed(0, rows.length / length)
        .mapToObj(page ->
            RosterPage.encode(roster, rows, rows.length, page * length, (page + 1) * length))
        .toList();
  }

  private EdgePage page(int bank, int firstRow, int[] ghostStarts) {
    int[] start = new int[Math.min(EdgePage.ROWS, ROWS[bank] - firstRow) + 1];
    IntStream.Builder targets = IntStream.builder();
    IntStream.Builder steps = IntStream.builder();
    for (int i = 0; i + 1 < start.length; i++) {
      int row = firstRow + i;
      start[i + 1] = start[i];
      for (int list = -1; list < BANKS; list++) {
        int far = list < 0 ? bank : list;
        int from = list < 0 ? row + 1 : 0;
        int to =
            list == bank ? 0 : random.nextBoolean() ? ROWS[far] : Math.min(ROWS[far], BUSY_ROWS);
        for (int end :
            from < to ? random.ints(2, from, to).sorted().distinct().toArray() : new int[0]) {
          int step = random.nextInt(WeightCode.MIN_STEP, WeightCode.MAX_STEP / 2);
          targets.add(list < 0 ? end : ghostStarts[list] + end);
          steps.add(step);
          start[i + 1]++;
          all.add(vertex(bank, row), vertex(far, end), WeightCode.weight(step));
          if (list >= 0) {
            paid.put(List.of(vertex(bank, row), vertex(far, end)), WeightCode.weight(step));
          }
        }
      }
    }
    return new EdgePage(firstRow, start, targets.build().toArray(), steps.build().toArray());
  }

  private static int vertex(int bank, int row) {
    return Arrays.stream(ROWS, 0, bank).sum() + row;
  }
}
