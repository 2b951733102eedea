package org.crosscut.lab.central;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeGraphTest {
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount\n";

  @TempDir Path folder;

  @Test
  void weighsEachDirectionApartAndIgnoresMirrors() throws IOException {
    WholeGraph whole =
        read(
            """
            a,1,b,1,5
            a,1,b,1,-7
            a,1,a,01,1e20
            a,1,a,01,2
            a,1,a,01,-1e20
            a,1,a,gone,0.1
            a,1,a,gone,0.2
            a,1,a,gone,-0.3
            a,self,a,self,9
            b,1,a,1,1000
            """,
            "b,1,a,1,3\n");
    assertEquals(3, whole.vertices().count());
    assertEquals(Vertices.ABSENT, whole.vertices().find("a", "gone"));
    assertEquals(0, whole.vertices().find("a", "01"));
    assertArrayEquals(new double[] {2, 5, 3}, whole.graph().degrees());
    assertEquals(List.of(9L, 1L), whole.owned().stream().map(WholeGraph.Owned::transfers).toList());
    assertEquals(0, new BigDecimal(9).compareTo(whole.owned().getFirst().amount()));
  }

  @Test
  void aGiantClusterDoesNotSwallowTheRestOfTheVolume() throws IOException {
    WholeGraph whole = read("a,1,a,2,1e25\na,2,b,1,1\n", "b,1,b,2,2\n");
    ClusterScores scores = ClusterScores.of(whole.graph(), new int[] {0, 0, 1, 1});
    assertArrayEquals(new double[] {0.2, 0.2}, scores.conductance(), 1e-12);
  }

  private WholeGraph read(String rowsOfA, String rowsOfB) throws IOException {
    Files.writeString(folder.resolve("a.csv"), HEADER + rowsOfA);
    Files.writeString(folder.resolve("b.csv"), HEADER + rowsOfB);
    return WholeGraph.read(TransferInput.open(folder, InputOptions.DEFAULT));
  }
}
