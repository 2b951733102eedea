package org.crosscut.kafka;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.crosscut.client.Tasks;
import org.crosscut.kafka.Scene.Books;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests against a real broker and real banks. Each has a topic of its own. */
@Timeout(300)
abstract class OnABroker {
  static final String EURO = "a,x,a,y,1";

  @SuppressWarnings("NullAway.Init")
  static Scene scene;

  final Books before = scene.books();

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    scene = new Scene(folder);
  }

  @AfterAll
  static void stop() {
    scene.close();
  }

  static String json(String more) {
    return ("{'from_bank':'a','from_account':'x','to_bank':'a','to_account':'y'," + more + "}")
        .replace('\'', '"');
  }

  static void awaitRows(Books books) {
    assertTrue(Tasks.await(Scene.PATIENCE, () -> scene.books().rows() >= books.rows()));
  }
}
