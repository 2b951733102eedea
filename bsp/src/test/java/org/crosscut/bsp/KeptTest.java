package org.crosscut.bsp;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class KeptTest {
  private final Kept<String> a = new Kept<>();
  private final Kept<String> b = new Kept<>();
  private final Kept<String> c = new Kept<>();

  @Test
  void theSameTeamWithTheSameInputsComputesOnce() {
    attempt("first", "inputs", List.of(a, b));
    assertEquals(List.of("first", "first"), attempt("second", "inputs", List.of(a, b)));
    assertEquals(List.of("third", "third"), attempt("third", "others", List.of(a, b)));
  }

  @Test
  void partsOfTwoComputationsNeverMeet() {
    attempt("first", "inputs", List.of(a, b));
    attempt("second", "inputs", List.of(a, c));
    assertEquals(List.of("third", "third"), attempt("third", "inputs", List.of(a, b)));
    assertEquals(List.of("fourth", "fourth"), attempt("fourth", "inputs", List.of(b, a)));
    assertEquals(List.of("fifth"), attempt("fifth", "inputs", List.of(b)));
  }

  private static List<String> attempt(String result, String inputs, List<Kept<String>> nodes) {
    return LocalTeams.run(
        nodes.size(),
        team -> nodes.get(team.rank()).get(team, team.rank() == 0 ? inputs : null, () -> result));
  }
}
