package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.client.Failure;
import org.crosscut.client.input.CsvText;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Medium;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import org.crosscut.ledger.rows.Row;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Splits a record into named fields. It is a JSON object if it begins with a brace, and otherwise a
 * row of CSV, perhaps under its header. What the values mean is for the bank to judge.
 */
final class RecordReader {
  static final int MOST_FIELDS = 500;
  private static final int MOST_NAME_CHARS = 200;
  private static final int MOST_BYTES = 100_000;
  private static final String FIVE = "from_bank,from_account,to_bank,to_account,amount";
  private static final int HEADER_SCORE = 3;
  private static final JsonFactory JSON = new JsonFactory();

  private static final class BadRecord extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadRecord(String why) {
      super(why, null, false, false);
    }
  }

  private final Profile profile;
  private final List<String> header;
  private final boolean headerIsGiven;
  private final Map<List<String>, Shape> shapes = new HashMap<>();
  private final List<String> names = new ArrayList<>();
  private final List<String> values = new ArrayList<>();
  private final List<String> nested = new ArrayList<>();
  private final BitSet numbers = new BitSet();

  RecordReader(Profile profile, @Nullable String header) {
    this.profile = profile;
    this.header = CsvText.rows(Objects.requireNonNullElse(header, FIVE)).getFirst();
    headerIsGiven = header != null;
  }

  Item read(ConsumerRecord<byte[], byte[]> record) {
    Item item = new Item(record);
    names.clear();
    values.clear();
    numbers.clear();
    nested.clear();
    try {
      if (record.value() != null && split(record.value(), item)) {
        Shape shape = shape();
        for (String name : nested) {
          if (shape.needed.contains(name) || shape.columns.containsValue(name)) {
            throw new BadRecord(
                "the field %s is no single value. Name its part in --columns, as NAME.PART"
                    .formatted(Misread.show(name)));
          }
        }
        if (profile.decimal() == DecimalMark.COMMA && numbers.get(shape.amountField)) {
          values.set(shape.amountField, values.get(shape.amountField).replace('.', ','));
        }
        item.shape = shape;
        item.values = values.toArray(String[]::new);
      }
    } catch (BadRecord | Misread bad) {
      item.refuse(String.valueOf(bad.getMessage()));
    } catch (JacksonException bad) {
      item.refuse("the JSON is malformed: " + bad.getOriginalMessage());
    } catch (CsvParseException _) {
      item.refuse("it is no JSON object, and as CSV its quotes are malformed");
    } catch (CharacterCodingException _) {
      item.refuse("it is not UTF-8 text. Only JSON and CSV are read");
    }
    return item;
  }

  /** Fills the names and values, unless the record has no row. */
  private boolean split(byte[] bytes, Item item) throws CharacterCodingException {
    if (bytes.length > MOST_BYTES) {
      throw new BadRecord("it is longer than %,d bytes".formatted(MOST_BYTES));
    }
    int first = 0;
    while (first < bytes.length && Character.isWhitespace(bytes[first])) {
      first++;
    }
    if (first == bytes.length || bytes[first] != '{') {
      return splitCsv(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString(), item);
    }
    try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), bytes)) {
      json.nextToken();
      splitObject(json, "");
      if (json.nextToken() != null) {
        throw new BadRecord("it has several JSON values. Give each transfer a record of its own");
      }
    }
    return true;
  }

  /** Numbers stay as they are written, so no amount or id is rounded. Lists are passed over. */
  private void splitObject(JsonParser json, String prefix) {
    for (String key = json.nextName(); key != null; key = json.nextName()) {
      String name = prefix.isEmpty() ? key : prefix + key;
      if (name.length() > MOST_NAME_CHARS) {
        throw new BadRecord("a field's name has over " + MOST_NAME_CHARS + " characters");
      }
      JsonToken token = json.nextToken();
      if (token == JsonToken.START_OBJECT) {
        splitObject(json, name + ".");
      }
      json.skipChildren();
      numbers.set(names.size(), token == JsonToken.VALUE_NUMBER_FLOAT);
      names.add(name);
      if (token.isStructStart()) nested.add(name);
      values.add(token.isStructStart() || token == JsonToken.VALUE_NULL ? "" : text(json));
    }
  }

  /** Half a surrogate pair would become a question mark, and so could make two ids one. */
  private static String text(JsonParser json) {
    String text = json.getString();
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at))) {
        if (UTF_8.newEncoder().canEncode(text)) break;
        throw new BadRecord("the field " + Misread.show(json.currentName()) + " is not Unicode");
      }
    }
    return text;
  }

  private boolean splitCsv(String text, Item item) {
    List<List<String>> rows = CsvText.rows(text);
    if (rows.isEmpty() || (rows.size() == 1 && isHeader(rows.getFirst(), item))) return false;
    if (rows.size() > 2 || (rows.size() == 2 && !namesColumns(rows.getFirst()))) {
      throw new BadRecord("it has several rows. Give each transfer a record of its own");
    }
    names.addAll(rows.size() == 2 ? rows.getFirst() : header);
    values.addAll(rows.getLast());
    if (values.size() != names.size()) {
      throw new BadRecord(
          "it is no JSON object, and as CSV it has %d fields, but the header %d. --header names them"
              .formatted(values.size(), names.size()));
    }
    return true;
  }

  private boolean namesColumns(List<String> row) {
    return shapes.containsKey(row) || Layout.score(row, profile) >= HEADER_SCORE;
  }

  /** A file that is piped into a topic begins with its header. */
  private boolean isHeader(List<String> row, Item item) {
    for (String field : row) {
      if (!field.isEmpty() && Character.isDigit(field.charAt(0))) return false;
    }
    if (!namesColumns(row)) return false;
    if (simplified(row).equals(simplified(header))) return true;
    if (headerIsGiven) throw new BadRecord("it is a header, and not the one of --header");
    throw new Failure(
        "the record %s is a header. If the records after it have those columns, add --header '%s'."
            .formatted(item.origin(), String.join(",", row).replaceAll("[\\p{Cntrl}']", "")));
  }

  private static List<String> simplified(List<String> row) {
    return row.stream().map(Row::simplify).toList();
  }

  private Shape shape() {
    Shape shape = shapes.get(names);
    if (shape == null) {
      if (names.size() > MOST_FIELDS) throw new BadRecord("it has over " + MOST_FIELDS + " fields");
      if (Set.copyOf(names).size() < names.size()) throw new BadRecord("it has a field twice");
      if (shapes.size() == MOST_FIELDS) shapes.clear();
      shape = new Shape(new Layout(List.copyOf(names), 1, profile, Medium.BATCH, true));
      shapes.put(shape.names, shape);
    }
    return shape;
  }
}
