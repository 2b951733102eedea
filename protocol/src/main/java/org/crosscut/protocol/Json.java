package org.crosscut.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.UnsupportedFormat;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/** The project's one JSON dialect: snake_case names, exact decimals, and no null fields. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              include -> include.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private Json() {}

  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Whatever goes wrong, it neither closes the stream nor completes its brackets. */
  public static void write(OutputStream out, Object value) {
    MAPPER
        .writer()
        .withoutFeatures(
            StreamWriteFeature.AUTO_CLOSE_TARGET, StreamWriteFeature.AUTO_CLOSE_CONTENT)
        .writeValue(out, value);
  }

  /** Indented, for files that people read. */
  public static String pretty(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
  }

  /** Throws Jackson's unchecked exceptions on malformed input. Unknown fields are ignored. */
  public static <T> T read(byte[] json, Class<T> type) {
    return MAPPER.readValue(json, type);
  }

  /**
   * Reads what a node has stored. A node that left out a field would go on in another state than
   * its peers, so a field that has been removed must be named in {@code @JsonIgnoreProperties}.
   *
   * @throws UnsupportedFormat for an unknown tag, field or constant
   */
  public static <T> T readStored(byte[] json, Class<T> type) {
    return readStored(type, reader -> reader.readValue(json));
  }

  /** The same for the value with which a stream begins. */
  public static <T> T readStored(InputStream json, Class<T> type) {
    return readStored(
        type,
        reader -> reader.without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readValue(json));
  }

  private static <T> T readStored(Class<T> type, Function<ObjectReader, T> reading) {
    try {
      return reading.apply(
          MAPPER.readerFor(type).with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES));
    } catch (UnrecognizedPropertyException e) {
      throw unknown(type, "field", e.getPropertyName());
    } catch (InvalidTypeIdException e) {
      throw e.getTypeId() == null ? e : unknown(type, "tag", e.getTypeId());
    } catch (InvalidFormatException e) {
      throw e.getTargetType().isEnum() ? unknown(type, "constant", e.getValue()) : e;
    }
  }

  /** The same for a file that is one {@link Envelope} of JSON. */
  public static <T> T readStored(Path file, String format, int version, Class<T> type)
      throws IOException {
    return UnsupportedFormat.at(
        file, () -> readStored(Envelope.open(format, version, Files.readAllBytes(file)), type));
  }

  private static UnsupportedFormat unknown(Class<?> type, String kind, Object name) {
    return UnsupportedFormat.newer(
        "its %s has the %s \"%s\", which this release does not know"
            .formatted(type.getSimpleName(), kind, name));
  }
}
