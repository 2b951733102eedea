package org.crosscut.bank.round;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldShardsTest {
  private final List<String> calls = new ArrayList<>();

  /** Each reply has ten bytes. */
  private final Voters voters =
      (Voters)
          Proxy.newProxyInstance(
              Voters.class.getClassLoader(),
              new Class<?>[] {Voters.class},
              (_, method, arguments) -> {
                calls.add(method.getName() + arguments[0]);
                return new byte[10];
              });

  @Test
  void onlyWhatDoesNotFitIsFetchedAgain() {
    HeldShards held = new HeldShards(voters, 25);
    readThree(held);
    held.limit(20);
    readThree(held);
    assertEquals(List.of("shard1", "mirrors1", "shard2", "shard2"), calls);
    held.limit(19);
    calls.clear();
    readThree(held);
    assertEquals(List.of("shard1", "mirrors1", "shard2"), calls);
  }

  private static void readThree(Voters voters) {
    voters.shard(1);
    voters.mirrors(1);
    voters.shard(2);
  }
}
