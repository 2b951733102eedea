package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import de.siegmar.fastcsv.reader.CsvReader;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Indices;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.files.ContentName;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.LabelTable.Label;
import org.crosscut.ledger.Ring.Pair;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LabelTableTest {
  @TempDir Path folder;

  /** The index, and then each part's names and labels. */
  static List<byte[]> encode(List<Label> labels, List<Pair> pairs) {
    return encode(labels, pairs, true);
  }

  private static List<byte[]> encode(List<Label> labels, List<Pair> pairs, boolean isPacked) {
    int[] ids =
        labels.stream().mapToInt(l -> ~l.cluster()).distinct().sorted().map(n -> ~n).toArray();
    Int2IntMap labelOfId = new Int2IntOpenHashMap(ids, IntStream.range(0, ids.length).toArray());
    List<byte[]> files = new ArrayList<>();
    for (int[] accounts : parts(names(labels))) {
      LabelPart part = new LabelPart(labels.size(), names(labels).select(accounts));
      int[] sorted = Tables.select(accounts, part.order());
      int[] candidates = IntStream.of(sorted).map(n -> labels.get(n).candidate()).toArray();
      int[] clusters = IntStream.of(sorted).map(n -> labels.get(n).cluster()).toArray();
      files.add(part.namesFile());
      int[] stored = IntStream.of(clusters).map(labelOfId).toArray();
      files.add(
          isPacked
              ? LabelPart.packedLabelsFile(part.bucketEnds(), stored, candidates)
              : LabelPart.labelsFile(part.bucketEnds(), clusters, candidates));
    }
    List<LabelIndex.Member> members = new ArrayList<>();
    for (int n = 0; n < labels.size(); n++) {
      Label label = labels.get(n);
      if (label.candidate() != LabelTable.NO_CANDIDATE) {
        members.add(
            new LabelIndex.Member(
                n, label.account().getBytes(UTF_8), label.cluster(), label.candidate()));
      }
    }
    List<String> names = files.stream().map(ContentName::of).toList();
    files.addFirst(
        LabelIndex.encode(
            7,
            labels.size(),
            names,
            new LabelIndex.Rings(members, pairs, List.of()),
            isPacked ? new LabelIndex.Clusters(ids, List.of()) : null,
            new byte[0],
            new byte[0]));
    return files;
  }

  @Test
  void bothLevelsTablesReadAlikeAndPackedLabelsAreSmaller() {
    List<Label> labels =
        IntStream.range(0, 20_000)
            .mapToObj(n -> new Label("a" + n, n * 7919 % 2000, n % 97 == 0 ? n % 300 : -1))
            .toList();
    List<byte[]> packed = encode(labels, List.of(), true);
    List<byte[]> plain = encode(labels, List.of(), false);
    for (List<byte[]> files : List.of(packed, plain)) {
      LabelTable table = LabelTable.of(files);
      labels.forEach(label -> assertEquals(label, table.find(label.account()).orElseThrow()));
    }
    assertArrayEquals(LabelTable.of(plain).excerpt(1, 3), LabelTable.of(packed).excerpt(1, 3));
    assertTrue(packed.getLast().length < 0.6 * plain.getLast().length);
  }

  private static Names names(List<Label> labels) {
    ByteWriter out = new ByteWriter();
    int[] from = new int[labels.size()];
    int[] to = new int[from.length];
    for (int i = 0; i < from.length; i++) {
      byte[] name = labels.get(i).account().getBytes(UTF_8);
      from[i] = out.size();
      to[i] = out.writeRaw(name, 0, name.length).size();
    }
    return new Names(out.toArray(), from, to);
  }

  private static List<int[]> parts(Names names) {
    int parts = LabelPart.count(names.size());
    int[] partOf = new int[names.size()];
    Arrays.setAll(
        partOf,
        n -> Names.rangeOf(LabelTable.hash(names.bytes(), names.from()[n], names.to()[n]), parts));
    return IntStream.range(0, parts)
        .mapToObj(part -> Indices.where(names.size(), n -> partOf[n] == part))
        .toList();
  }

  private static byte[] small(byte[] excerpt) {
    assertTrue(excerpt.length < 400_000, excerpt.length + " bytes");
    return excerpt;
  }

  /** As a later round with these accounts reads the table. */
  private static int[] clustersIn(LabelTable table, List<Label> later) {
    Names names = names(later);
    List<int[]> parts = parts(names);
    int[] clusters = new int[names.size()];
    for (int part = 0; part < parts.size(); part++) {
      int[] accounts = parts.get(part);
      LabelPart sorted = new LabelPart(names.size(), names.select(accounts));
      int[] found =
          sorted.clustersIn((at, of) -> small(table.excerpt(at, of)), new Int2IntOpenHashMap());
      IntStream.range(0, found.length)
          .forEach(i -> clusters[accounts[sorted.order()[i]]] = found[i]);
    }
    return clusters;
  }

  @ParameterizedTest
  @CsvSource({"0, 5", "4000, 5000", "3, 140000", "140000, 270000", "140000, 50"})
  void aLaterTablesPartsFindTheirAccounts(int before, int after) {
    List<Label> labels = labels(after);
    LabelTable table = LabelTable.of(encode(labels(before), List.of()));
    assertEquals(7, table.round());
    assertArrayEquals(
        IntStream.range(0, after).map(n -> n < before ? labels.get(n).cluster() : -1).toArray(),
        clustersIn(table, labels));
  }

  @Test
  void accountsThatAnEarlierReleaseSpelledOtherwiseAreFoundByTheirIds() {
    List<Label> before = new ArrayList<>(labels(500));
    before.add(new Label("mu\u0308ller", 3, 1));
    before.add(new Label("nl91 abna 0417 1643 00", 4, -1));
    before.add(new Label("e\u0301", 5, -1));
    before.add(new Label("\u00e9", 6, -1));
    Names ids =
        names(
            Stream.of("m\u00fcller", "NL91ABNA0417164300", "\u00e9", "new")
                .map(id -> new Label(id, 0, -1))
                .toList());
    LabelTable table = LabelTable.of(encode(before, List.of()));
    Int2IntOpenHashMap candidates = new Int2IntOpenHashMap();
    LabelPart part = new LabelPart(4, ids);
    assertArrayEquals(
        Tables.select(new int[] {3, 4, 6, -1}, part.order()),
        part.clustersIn(table::excerpt, candidates));
    assertEquals(4, table.findAsTyped("NL91 ABNA 0417 1643 00").orElseThrow().cluster());
    assertEquals(Map.of(IntArrayList.wrap(part.order()).indexOf(0), 1), candidates);
  }

  /** Release 0.1.0 wrote this one, with each bucket in order of name. */
  @Test
  void anEarlierReleasesTableStillGivesEveryLabel() throws IOException {
    LabelTable table;
    try (var stored = LabelTableTest.class.getResourceAsStream("labels-by-name.table")) {
      table = LabelTable.of(List.of(stored.readAllBytes()));
    }
    int[] expected = IntStream.range(0, 300).map(n -> n < 100 ? 7 * n : -1).toArray();
    IntFunction<byte[]> name = n -> ("acct-" + n).getBytes(UTF_8);
    List<Label> later =
        IntStream.range(0, 300).mapToObj(n -> new Label("acct-" + n, 0, -1)).toList();
    assertArrayEquals(expected, clustersIn(table, later));
    assertArrayEquals(
        expected, IntStream.range(0, 300).map(n -> table.clusterOf(name.apply(n))).toArray());
  }

  static List<Label> labels(int count) {
    List<String> forms = List.of("00", "Zoë ", "a,\"b\"\n", "#");
    return IntStream.range(0, count)
        .mapToObj(n -> new Label(forms.get(n % 4) + n, n % 300, n % 50 == 0 ? n % 7 : -1))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 33, 140_000})
  void everyAccountIsFoundAndExportedOnce(int count) throws IOException {
    List<Label> labels = labels(count);
    List<byte[]> files = encode(labels, List.of());
    for (byte[] file : files) {
      Files.write(folder.resolve(ContentName.of(file)), file);
    }
    LabelTable table =
        LabelTable.open(ContentName.of(files.getFirst()), folder::resolve, Arena.ofAuto());
    assertEquals(count, table.size());
    labels.forEach(label -> assertEquals(Optional.of(label), table.find(label.account())));
    assertEquals(-1, table.clusterOf("0".getBytes(UTF_8)));

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    table.writeCsv("a", _ -> true, out);
    List<List<String>> rows = new ArrayList<>();
    CsvReader.builder().ofCsvRecord(out.toString(UTF_8)).forEach(row -> rows.add(row.getFields()));
    assertEquals(List.of("bank", "account", "cluster"), rows.removeFirst());
    assertEquals(count, rows.size());
    assertEquals(
        Set.copyOf(labels.stream().map(l -> List.of("a", l.account(), "" + l.cluster())).toList()),
        Set.copyOf(rows));
  }

  @Test
  void idsOfOnePatternAreStoredByTheBitsInWhichTheyDiffer() {
    Random random = new Random(1);
    assertStoredIn(
        9,
        () ->
            "DE%02d37040044%010d".formatted(random.nextInt(97), random.nextLong(10_000_000_000L)));
    assertStoredIn(20, () -> new UUID(random.nextLong(), random.nextLong()).toString());
    assertStoredIn(12, () -> Long.toString(random.nextLong(1L << random.nextInt(40, 53))));
    assertStoredIn(
        62,
        () ->
            new String(random.ints(random.nextInt(8, 64), 1, 0x100).toArray(), 0, 8)
                .repeat(random.nextInt(1, 8)));
  }

  private static void assertStoredIn(int bytesEach, Supplier<String> id) {
    List<Label> labels =
        IntStream.range(0, 3000).mapToObj(n -> new Label(id.get(), n, -1)).toList();
    List<byte[]> files = encode(labels, List.of());
    LabelTable table = LabelTable.of(files);
    labels.forEach(label -> assertEquals(label, table.find(label.account()).orElseThrow()));
    assertTrue(files.get(1).length < bytesEach * labels.size(), files.get(1).length + " bytes");
  }

  @Test
  void mostOfATableIsKnownBeforeItsLabels() {
    List<Label> labels = labels(5000);
    byte[] early = new LabelPart(5000, names(labels)).namesFile();
    List<byte[]> whole = encode(labels, List.of());
    assertArrayEquals(early, whole.get(1));
    assertTrue(2 * early.length > whole.stream().mapToInt(file -> file.length).sum());
  }

  @Test
  void theBytesSayNothingOfTheOrderGiven() {
    List<Label> shuffled = new ArrayList<>(labels(5000));
    Collections.shuffle(shuffled, new Random(1));
    assertArrayEquals(
        encode(labels(5000), List.of()).toArray(), encode(shuffled, List.of()).toArray());
  }

  @Test
  void aRingHasItsMembersAndOnlyThePairsAmongThem() {
    Label z = new Label("z", 1, 8);
    Label m = new Label("m", 2, 8);
    List<Pair> pairs = List.of(pair(0, 2, 5), pair(2, 0, 3), pair(0, 1, 9), pair(3, 2, 9));
    LabelTable table =
        LabelTable.of(encode(List.of(z, new Label("o", 1, 4), m, new Label("p", 1, -1)), pairs));
    assertEquals(
        new Ring(List.of(m, z), List.of(pair(0, 1, 3), pair(1, 0, 5)), List.of()), table.ring(8));
    assertEquals(new Ring(List.of(), List.of(), List.of()), table.ring(5));
  }

  private static Pair pair(int from, int to, int amount) {
    return new Pair(from, to, amount, new Ring.Sum(BigDecimal.valueOf(amount), 1));
  }
}
