package org.crosscut.hub.groups;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.groups.Shape;
import org.junit.jupiter.api.Test;

/** Schemes on accounts in ordinary use lead the list, ahead of households and payrolls. */
class FindingsTest {
  private static final int ACCOUNTS = 9000;
  private static final int BANKS = 9;
  private static final int HOUSEHOLD = 4;
  private static final int STAFF = 20;

  /** By payer, and then by payee. */
  private final List<Map<Integer, Float>> paid =
      Stream.<Map<Integer, Float>>generate(TreeMap::new).limit(ACCOUNTS).toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] shuffled =
      IntArrays.shuffle(IntStream.range(0, ACCOUNTS).toArray(), new Random(1));

  @Test
  void eachSchemeIsListedWholeWithItsShape() {
    for (int a = 0; a < ACCOUNTS; a++) {
      for (int left = 5; left > 0; left--) pay(a, random.nextInt(ACCOUNTS), 30);
      if (a < STAFF * 50 && a % STAFF > 0) pay(a - a % STAFF, a, 300);
      for (int b = a - a % HOUSEHOLD; a >= STAFF * 50 && b < a; b++) pay(a, b, 130);
    }
    Map<Shape, Set<Integer>> planted = new EnumMap<>(Shape.class);
    planted.put(Shape.CHAIN, plant(2000, 24, i -> i == 0 ? new int[0] : new int[] {i - 1}, 1100));
    planted.put(Shape.CYCLE, plant(3000, 6, i -> new int[] {(i + 1) % 6}, 1100));
    planted.put(Shape.FAN_IN, plant(4000, 12, i -> new int[] {0}, 1600));
    planted.put(
        Shape.LAYERS,
        plant(
            5000,
            12,
            i -> i < 3 ? new int[0] : IntStream.range(0, 3).map(j -> i / 3 * 3 - 3 + j).toArray(),
            480));

    planted.put(Shape.FUNNEL, plant(6000, 12, i -> new int[i == 1 ? 0 : 1], 900));
    pay(6000, 6009, 9000);

    Lot lot = lot();
    Map<Shape, Set<Integer>> first = new EnumMap<>(Shape.class);
    List<Findings.Found> found = Findings.in(lot, 400);
    for (Findings.Found each : found.subList(0, planted.size())) {
      first.put(
          each.seen().shape,
          Arrays.stream(each.seen().members).boxed().collect(Collectors.toSet()));
    }
    assertEquals(planted, first);
    int[] grouped =
        found.stream().flatMapToInt(each -> Arrays.stream(each.seen().members)).toArray();
    assertEquals(grouped.length, Arrays.stream(grouped).distinct().count());
    assertTrue(grouped.length > 0.99 * ACCOUNTS, grouped.length + " have a group");
  }

  private Set<Integer> plant(int first, int size, IntFunction<int[]> payees, float amount) {
    IntUnaryOperator account = place -> first + 9 * place;
    for (int place = 0; place < size; place++) {
      for (int payee : payees.apply(place))
        pay(account.applyAsInt(place), account.applyAsInt(payee), amount);
    }
    return IntStream.range(0, size)
        .map(account)
        .mapToObj(a -> shuffled[a])
        .collect(Collectors.toSet());
  }

  private void pay(int payer, int payee, float amount) {
    if (payer != payee)
      paid.get(shuffled[payer]).put(shuffled[payee], amount * random.nextFloat(0.8f, 1.25f));
  }

  /** In the format of {@link Stripes}, with each edge in its payer's row. */
  private Lot lot() {
    float[] total = new float[ACCOUNTS];
    for (int v = 0; v < ACCOUNTS; v++) {
      for (var edge : paid.get(v).entrySet()) {
        total[v] += edge.getValue();
        total[edge.getKey()] += edge.getValue();
      }
    }
    ByteWriter out = new ByteWriter();
    for (int v = 0; v < ACCOUNTS; v++) {
      int code = Stripes.code(total[v]);
      out.writeVarInt(Math.min(v, 1))
          .writeVarInt(0)
          .writeVarInt(code)
          .writeVarInt(paid.get(v).size());
      int last = v;
      for (var edge : paid.get(v).entrySet()) {
        int drop = WeightCode.step(Stripes.total(code)) - WeightCode.step(edge.getValue());
        out.writeSignedVarLong(edge.getKey() - last).writeVarInt(drop << 2 | Lot.OUT);
        last = edge.getKey();
      }
    }
    return new Lot(List.of(out.toArray()), Partition.even(ACCOUNTS, BANKS), _ -> 0, _ -> false);
  }
}
