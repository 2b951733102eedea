package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import de.siegmar.fastcsv.reader.CsvReader;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Depot;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.LabelTable.Label;
import org.crosscut.ledger.LabelTable.Pair;
import org.crosscut.ledger.LabelTable.Ring;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelTableTest {
  @TempDir Path folder;

  static byte[] encode(List<Label> labels, EdgeList pairs) {
    Int2IntMap candidates = new Int2IntOpenHashMap();
    IntStream.range(0, labels.size())
        .filter(account -> labels.get(account).candidate() != LabelTable.NO_CANDIDATE)
        .forEach(account -> candidates.put(account, labels.get(account).candidate()));
    List<byte[]> pieces =
        draft(labels.size(), account -> labels.get(account).account().getBytes(UTF_8))
            .encode(7, labels.stream().mapToInt(Label::cluster).toArray(), candidates, pairs);
    return Packed.join(pieces.toArray(byte[][]::new));
  }

  @Test
  void manyAccountsAreLookedUpAtOnce() {
    List<Label> labels = labels(5000);
    LabelTable table = LabelTable.of(encode(labels.subList(0, 4000), new EdgeList()));
    assertEquals(7, table.round());
    assertArrayEquals(
        IntStream.range(0, 5000).map(n -> n < 4000 ? labels.get(n).cluster() : -1).toArray(),
        table.clustersOf(draft(5000, n -> labels.get(n).account().getBytes(UTF_8))));
  }

  /** Release 0.1.0 wrote this one, with each bucket in order of name. */
  @Test
  void anEarlierReleasesTableStillGivesEveryLabel() throws IOException {
    LabelTable table;
    try (var stored = LabelTableTest.class.getResourceAsStream("labels-by-name.table")) {
      table = LabelTable.of(stored.readAllBytes());
    }
    int[] expected = IntStream.range(0, 300).map(n -> n < 100 ? 7 * n : -1).toArray();
    IntFunction<byte[]> name = n -> ("acct-" + n).getBytes(UTF_8);
    assertArrayEquals(expected, table.clustersOf(draft(300, name)));
    assertArrayEquals(
        expected, IntStream.range(0, 300).map(n -> table.clusterOf(name.apply(n))).toArray());
  }

  private static LabelTableWriter draft(int count, IntFunction<byte[]> name) {
    NameSource names =
        (accounts, visitor) -> {
          for (int i = 0; i < accounts.length; i++) {
            byte[] bytes = name.apply(accounts[i]);
            visitor.visit(i, bytes, 0, bytes.length);
          }
        };
    return LabelTable.draft(count, names, Depot.HEAP);
  }

  static List<Label> labels(int count) {
    List<String> forms = List.of("00", "Zoë ", "a,\"b\"\n", "#");
    return IntStream.range(0, count)
        .mapToObj(n -> new Label(forms.get(n % 4) + n, n % 300, n % 50 == 0 ? n % 7 : -1))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 33, 40_000})
  void everyAccountIsFoundAndExportedOnce(int count) throws IOException {
    List<Label> labels = labels(count);
    Path file = Files.write(folder.resolve("labels"), encode(labels, new EdgeList()));
    LabelTable table = LabelTable.open(file);
    assertEquals(count, table.size());
    labels.forEach(label -> assertEquals(Optional.of(label), table.find(label.account())));
    assertEquals(-1, table.clusterOf("0".getBytes(UTF_8)));

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    table.writeCsv("a", out);
    List<List<String>> rows = new ArrayList<>();
    CsvReader.builder().ofCsvRecord(out.toString(UTF_8)).forEach(row -> rows.add(row.getFields()));
    assertEquals(List.of("bank", "account", "cluster"), rows.removeFirst());
    assertEquals(count, rows.size());
    assertEquals(
        Set.copyOf(labels.stream().map(l -> List.of("a", l.account(), "" + l.cluster())).toList()),
        Set.copyOf(rows));
  }

  @Test
  void mostOfATableIsKnownBeforeItsLabels() {
    List<Label> labels = labels(5000);
    LabelTableWriter draft = draft(5000, n -> labels.get(n).account().getBytes(UTF_8));
    byte[] beginning = Packed.join(draft.beginning().toArray(byte[][]::new));
    byte[] whole = encode(labels, new EdgeList());
    assertArrayEquals(beginning, Arrays.copyOf(whole, beginning.length));
    assertTrue(2 * beginning.length > whole.length);
  }

  @Test
  void theBytesSayNothingOfTheOrderGiven() {
    List<Label> shuffled = new ArrayList<>(labels(5000));
    Collections.shuffle(shuffled, new Random(1));
    assertArrayEquals(encode(labels(5000), new EdgeList()), encode(shuffled, new EdgeList()));
  }

  @Test
  void aRingHasItsMembersAndOnlyThePairsAmongThem() {
    Label z = new Label("z", 1, 8);
    Label m = new Label("m", 2, 8);
    EdgeList pairs = new EdgeList();
    pairs.add(0, 2, 5);
    pairs.add(2, 0, 3);
    pairs.add(0, 1, 9);
    pairs.add(3, 2, 9);
    LabelTable table =
        LabelTable.of(encode(List.of(z, new Label("o", 1, 4), m, new Label("p", 1, -1)), pairs));
    assertEquals(
        new Ring(List.of(m, z), List.of(new Pair(0, 1, 3), new Pair(1, 0, 5))), table.ring(8));
    assertEquals(new Ring(List.of(), List.of()), table.ring(5));
  }
}
