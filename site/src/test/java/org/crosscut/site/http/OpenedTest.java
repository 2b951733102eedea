package org.crosscut.site.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OpenedTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void oneThatIsSlowToOpenHoldsUpNoOther() {
    CompletableFuture<String> begun = new CompletableFuture<>();
    CompletableFuture<String> fetched = new CompletableFuture<>();
    Opened<String, String> opened =
        new Opened<>(key -> key.equals("slow") && begun.complete(key) ? fetched.join() : key);
    CompletableFuture<String> slow = CompletableFuture.supplyAsync(() -> opened.get("slow"));
    begun.join();
    assertEquals("quick", opened.get("quick"));
    fetched.complete("fetched");
    assertEquals("fetched", slow.join());
    assertEquals("fetched", opened.get("slow"));
  }

  @Test
  void oneThatAReadStillHoldsIsNotOpenedTwice() {
    Opened<String, Object> opened = new Opened<>(_ -> new Object());
    Object held = opened.get("table");
    opened.drop();
    assertSame(held, opened.get("table"));
  }
}
