package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.client.input.CsvText;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.ChangeColumns;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.LoneRows;
import org.crosscut.ledger.rows.LoneRows.Judged;
import org.crosscut.ledger.rows.Medium;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.NestedFields;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import org.crosscut.ledger.rows.Profile.Skip;
import org.crosscut.ledger.rows.Row;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Splits a record into named fields. It is a JSON object if it begins with a brace, and otherwise a
 * row of CSV, perhaps under its header. It is judged alone, and nested fields count only if they
 * are declared. One that may be the payment's own is asked about.
 */
final class RecordReader {
  private static final int MOST_FIELDS = 500;
  private static final int MOST_SHAPES = 64;
  private static final int MOST_PATHS = 4096;
  private static final List<String> OWN_CURRENCY =
      List.of("currency", "currencycode", "currencycd", "ccy");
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

  /** How the records that have the same fields are read. */
  private record Shape(
      Layout layout, LoneRows rows, BitSet used, NestedFields nested, String lackOfKey) {}

  private final Profile profile;
  private final String bank;
  private final RecordKeys keys;
  private final boolean allCorrect;
  private final String amountPath;
  private final List<String> header;
  private final Map<List<String>, Shape> shapes = new HashMap<>();

  /** The {@link #path} of each declared column, and of each object that holds one. */
  private final Set<String> declared = new HashSet<>();

  private final Set<String> holders = new HashSet<>();
  private final Set<String> ignored = new HashSet<>();
  private final Map<String, String> paths = new HashMap<>();
  private final List<String> names = new ArrayList<>();
  private final List<String> values = new ArrayList<>();
  private final List<Map.Entry<String, String>> undeclared = new ArrayList<>();
  private final BitSet compound = new BitSet();
  private final BitSet numbers = new BitSet();

  /** The partitions in which a key that is a lone value is not known to be its row's. */
  private final Set<Integer> keyedOtherwise;

  RecordReader(Rules rules, FeedSettings.Reading reading, String bank) {
    this(rules, reading, bank, new HashSet<>());
  }

  RecordReader(
      Rules rules, FeedSettings.Reading reading, String bank, Set<Integer> keyedOtherwise) {
    this.keyedOtherwise = keyedOtherwise;
    allCorrect = reading.correct();
    profile = rules.profile();
    keys = new RecordKeys(profile);
    this.bank = bank;
    header = CsvText.rows(Objects.requireNonNullElse(reading.header(), FIVE)).getFirst();
    profile.columns().values().forEach(name -> declare(path(name)));
    keys.names.forEach(name -> declare(path(name)));
    reading.ignored().forEach(name -> ignored.add(path(name)));
    amountPath = path(profile.columns().getOrDefault(Column.AMOUNT, ""));
    if (amountPath.contains(".") && !profile.columns().containsKey(Column.CURRENCY)) {
      // An amount's own currency is part of it.
      String holder = amountPath.substring(0, amountPath.lastIndexOf('.') + 1);
      OWN_CURRENCY.forEach(name -> declared.add(holder + name));
    }
  }

  private void declare(String path) {
    declared.add(path);
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      holders.add(path.substring(0, dot));
    }
  }

  /** A name as it is compared: simplified, but with its dots. */
  private String path(String name) {
    if (paths.size() == MOST_PATHS) paths.clear();
    return paths.computeIfAbsent(
        name, _ -> Stream.of(name.split("\\.", -1)).map(Row::simplify).collect(joining(".")));
  }

  Item read(ConsumerRecord<byte[], byte[]> record) {
    Item item = new Item(record);
    names.clear();
    values.clear();
    numbers.clear();
    compound.clear();
    undeclared.clear();
    try {
      if (record.value() == null) {
        splitTombstone(record);
        judge(item);
      } else if (split(record.value(), item)) {
        judge(item);
      }
    } catch (BadRecord bad) {
      item.refuse(String.valueOf(bad.getMessage()));
    } catch (Misread bad) {
      boolean ofColumn = bad.doubt() == Doubt.CURRENCY_COLUMN || bad.doubt() == Doubt.NO_CURRENCY;
      item.refuse(
          bad.getMessage()
              + (ofColumn
                  ? ". Name the currency's field with --columns currency=NAME, or none with currency="
                  : ""));
    } catch (JacksonException bad) {
      item.refuse("the JSON is malformed: " + bad.getOriginalMessage());
    } catch (CsvParseException _) {
      item.refuse("it is no JSON object, and as CSV its quotes are malformed");
    } catch (CharacterCodingException _) {
      item.refuse("it is not UTF-8 text. Only JSON and CSV are read");
    }
    return item;
  }

  private void splitTombstone(ConsumerRecord<byte[], byte[]> record) {
    if (keys.names.isEmpty()) {
      throw new BadRecord(
          "it is a tombstone, and nothing says which row it deletes. If records are keyed by row,"
              + " declare that key with --row-key NAME");
    }
    values.addAll(keys.read(record.key()));
    if (values.isEmpty()
        || (RecordKeys.isLone(record.key()) && keyedOtherwise.contains(record.partition()))) {
      throw new BadRecord(
          "it is a tombstone, and nothing shows that its key is the row_key " + keys.names);
    }
    names.addAll(keys.names);
    names.add(ChangeColumns.TOMBSTONE);
    values.add("true");
  }

  /** Only then are all changes of its row in one partition. */
  private boolean isKeyedByRow(Item item, Layout layout) {
    List<String> own = keys.read(item.record.key());
    return !own.isEmpty()
        && Objects.requireNonNull(layout.changes())
            .keyFields()
            .mapToObj(values::get)
            .sorted()
            .toList()
            .equals(own.stream().sorted().toList());
  }

  /** A lone value may be of another column, and then equal the key of a row that is not meant. */
  private void noteKey(Item item, Layout layout) {
    if (!RecordKeys.isLone(item.record.key())) return;
    if (isKeyedByRow(item, layout)) {
      keyedOtherwise.remove(item.record.partition());
    } else {
      keyedOtherwise.add(item.record.partition());
    }
  }

  private void judge(Item item) {
    Shape shape = shape();
    if (!shape.lackOfKey.isEmpty()) {
      item.question = "the record %s cannot be read: %s.".formatted(item.place(), shape.lackOfKey);
      return;
    }
    compound.and(shape.used);
    if (!compound.isEmpty()) {
      throw new BadRecord(
          "the field %s is no single value. Name its part in --columns, as NAME.PART"
              .formatted(Misread.show(names.get(compound.nextSetBit(0)))));
    }
    int amount = shape.layout.field(Column.AMOUNT);
    if (profile.decimal() == DecimalMark.COMMA && numbers.get(amount)) {
      values.set(amount, values.get(amount).replace('.', ','));
    }
    Judged row = shape.rows.judge(values);
    Change change = row.change();
    if (change != null && change.isIgnored()) return;
    if (change != null && item.record.value() != null) noteKey(item, shape.layout);
    if (change != null && change.sequence() == null && !isKeyedByRow(item, shape.layout)) {
      item.question =
          ("the record %s has no sequence, and its key is not its row's, so no offset orders it. Name"
                  + " a field that rises with each change of a row with --columns version=NAME, or"
                  + " move to a topic whose records are keyed by %s.")
              .formatted(item.place(), keys.names);
      return;
    }
    // The bank would take it for a blank line.
    if (change == null
        && values.get(amount).isBlank()
        && row.values().stream().allMatch(String::isBlank)) {
      if (profile.skip().contains(Skip.INCOMPLETE)) return;
      throw new BadRecord("its banks, accounts and amount are all empty");
    }
    item.row = row;
    if (row.facts() != null && (change == null || !change.isTombstone()))
      askAboutUndeclared(item, shape.nested, row.currency());
  }

  private void askAboutUndeclared(Item item, NestedFields nested, String currency) {
    for (Map.Entry<String, String> field : undeclared) {
      String name = field.getKey();
      NestedFields.Likeness like = nested.of(name, field.getValue(), currency);
      if (like == null || ignored.contains(path(name))) continue;
      if (like.mayBeOwn()) {
        item.question =
            ("the record %s has the field %2$s, which is not read. If that is the payment's %3$s, add"
                    + " --columns '%3$s=%2$s'. If not, add --ignore '%2$s'.")
                .formatted(item.place(), quotable(name), like.column());
        return;
      }
      item.passedOver = Stream.concat(item.passedOver.stream(), Stream.of(name)).toList();
    }
  }

  private static String quotable(String text) {
    return text.replaceAll("[\\p{Cntrl}']", "");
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
    Envelope envelope = Envelope.of(bytes);
    splitJson(envelope == null ? bytes : envelope.row(), envelope == null ? "" : rowPrefix());
    if (envelope != null) envelope.fields().forEach(this::addOfEnvelope);
    return true;
  }

  /** A profile may name the row's fields by their whole paths. */
  private String rowPrefix() {
    return Stream.of("payload.after", "after")
        .filter(holders::contains)
        .map(holder -> holder + ".")
        .findFirst()
        .orElse("");
  }

  private void addOfEnvelope(String name, String value) {
    names.add(declared.contains(path("payload." + name)) ? "payload." + name : name);
    values.add(value);
  }

  private void splitJson(byte[] bytes, String prefix) {
    try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), bytes)) {
      json.nextToken();
      splitObject(json, prefix);
      if (json.nextToken() != null) {
        throw new BadRecord("it has several JSON values. Give each transfer a record of its own");
      }
    }
  }

  /** Numbers stay as they are written, so no amount or id is rounded. Lists are passed over. */
  private void splitObject(JsonParser json, String prefix) {
    for (String key = json.nextName(); key != null; key = json.nextName()) {
      String name = prefix.isEmpty() ? key : prefix + key;
      if (name.length() > MOST_NAME_CHARS) {
        throw new BadRecord("a field's name has over " + MOST_NAME_CHARS + " characters");
      }
      JsonToken token = json.nextToken();
      if (token == JsonToken.START_OBJECT && holders.contains(path(name))) {
        splitObject(json, name + ".");
        continue;
      }
      if (token == JsonToken.VALUE_NULL
          && holders.contains(path(name))
          && !amountPath.startsWith(path(name) + ".")) {
        addEmptyParts(path(name) + ".");
        continue;
      }
      boolean isRead = prefix.isEmpty() || declared.contains(path(name));
      if (!isRead || token.isStructStart()) passOver(json, name);
      if (!isRead) continue;
      numbers.set(names.size(), token == JsonToken.VALUE_NUMBER_FLOAT);
      compound.set(names.size(), token.isStructStart());
      names.add(name);
      values.add(token.isStructStart() || token == JsonToken.VALUE_NULL ? "" : text(json));
    }
  }

  private void passOver(JsonParser json, String name) {
    JsonToken token = json.currentToken();
    if (token == JsonToken.START_ARRAY || name.length() > MOST_NAME_CHARS) {
      json.skipChildren();
    } else if (token == JsonToken.START_OBJECT) {
      for (String key = json.nextName(); key != null; key = json.nextName()) {
        json.nextToken();
        passOver(json, name + "." + key);
      }
    } else if (token != JsonToken.VALUE_NULL) {
      undeclared.add(Map.entry(name, json.getString()));
    }
  }

  /** The parts of an object that is null are null too. */
  private void addEmptyParts(String holder) {
    for (String name : profile.columns().values()) {
      if (path(name).startsWith(holder) && !names.contains(name)) {
        names.add(name);
        values.add("");
      }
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
    item.isBare = rows.size() == 1 && rows.getFirst().size() >= HEADER_SCORE;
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
    if (!simplified(row).equals(simplified(header))) {
      item.isOtherHeader = true;
      item.question =
          "the record %s is a header. If the records after it have those columns, go on with --header '%s'."
              .formatted(item.place(), quotable(String.join(",", row)));
    }
    return true;
  }

  private static List<String> simplified(List<String> row) {
    return row.stream().map(Row::simplify).toList();
  }

  private Shape shape() {
    Shape shape = shapes.get(names);
    if (shape == null) {
      if (names.size() > MOST_FIELDS) throw new BadRecord("it has over " + MOST_FIELDS + " fields");
      if (Set.copyOf(names).size() < names.size()) throw new BadRecord("it has a field twice");
      if (shapes.size() == MOST_SHAPES) shapes.clear();
      Layout layout = new Layout(List.copyOf(names), 1, profile, Medium.BATCH, true);
      LoneRows rows = new LoneRows(layout, bank, allCorrect);
      BitSet used = new BitSet();
      rows.header().forEach(name -> used.set(names.indexOf(name)));
      if (layout.has(Column.CURRENCY)) used.set(layout.field(Column.CURRENCY));
      shape = new Shape(layout, rows, used, new NestedFields(layout), layout.lackOfKey());
      shapes.put(layout.header(), shape);
    }
    return shape;
  }
}
