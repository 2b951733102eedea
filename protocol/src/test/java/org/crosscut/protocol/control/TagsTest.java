package org.crosscut.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.base.Method;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tags are in logs on disk, so a class may be renamed and its tag may not. */
class TagsTest {
  @ParameterizedTest
  @ValueSource(classes = {BankEvent.class, HubEvent.class, Signal.class})
  void everyTypeHasATagOfItsOwn(Class<?> family) {
    assertEquals(JsonTypeInfo.Id.NAME, family.getAnnotation(JsonTypeInfo.class).use());
    assertFalse(tags(family).containsKey(""), "a type has no name in @JsonSubTypes");
    assertEquals(concrete(family).collect(toSet()), Set.copyOf(tags(family).values()));
  }

  @Test
  void releasedTagsOfEventsStay() {
    assertHas(
        BankEvent.class, "Joined Prepared Spending Served Closed Missed Lost Doubted LossAccepted");
    assertHas(HubEvent.class, "Requested Retried Spending Published Finished Refused CaughtUp");
  }

  @Test
  void anEventIsWrittenAndReadByItsTag() {
    String stored = "{\"is\":\"LossAccepted\",\"round\":7}";
    assertEquals(stored, new String(Json.write(new BankEvent.LossAccepted(7)), UTF_8));
    assertEquals(
        new BankEvent.LossAccepted(7), Json.readStored(stored.getBytes(UTF_8), BankEvent.class));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"is":"Merged","round":7}                                        | tag "Merged"
          {"is":"Missed","round":7,"why":"late"}                           | field "why"
          {"is":"Closed","round":7,"published":{"round":7,"shard":2}}      | field "shard"
          """)
  void anUnknownTagOrFieldIsANewerFormat(String stored, String named) {
    assertNewer(stored, BankEvent.class, named);
  }

  @Test
  void anUnknownConstantIsANewerFormat() {
    assertNewer("\"quantum\"", Method.class, "constant \"quantum\"");
  }

  private static Stream<Class<?>> concrete(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(TagsTest::concrete)
        : Stream.of(type);
  }

  private static void assertNewer(String stored, Class<?> type, String named) {
    UnsupportedFormat refusal =
        assertThrows(UnsupportedFormat.class, () -> Json.readStored(stored.getBytes(UTF_8), type));
    assertTrue(refusal.isNewer());
    assertTrue(String.valueOf(refusal.getMessage()).contains(named), refusal.getMessage());
  }

  private static void assertHas(Class<?> family, String released) {
    for (String tag : released.split(" ", -1)) assertTrue(tags(family).containsKey(tag), tag);
  }

  private static Map<String, Class<?>> tags(Class<?> family) {
    Map<String, Class<?>> tags = new HashMap<>();
    for (JsonSubTypes.Type each : family.getAnnotation(JsonSubTypes.class).value()) {
      tags.put(each.name(), each.value());
    }
    return tags;
  }
}
