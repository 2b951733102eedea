package org.crosscut.ledger.rows;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.Charset;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a source has declared about its rows, so that nothing need be guessed. {@link Meaning}
 * applies it. Its JSON has these fields in snake case, all optional. Each is also an option of the
 * command line, with hyphens.
 *
 * @param columns the source's name for each column; an empty name says that there is none
 * @param idScope within what its ids are unique, if not within the payer's bank
 * @param rowKey the columns that name a row of its table. With any, each row is a {@link Change}.
 * @param sequence of every change in one export. It is never stored.
 * @param dateFormat a {@link java.time.format.DateTimeFormatter} pattern for its booking dates
 * @param statuses what each status, flag or operation says, by VALUE or by COLUMN:VALUE
 * @param credits what a row that is marked as a credit stands for
 * @param minus what a minus means
 * @param bankNames the member that each of its names for a bank, such as a BIC, stands for
 * @param ibanBanks the member that holds IBANs, by their country and what follows the check digits
 * @param outsiders whether payments with non-members are saved, as their account's totals
 * @param disjointFrom the sources that never have a transfer that this one has
 * @param changeover the first booking day that it is responsible for; earlier rows are left out
 * @param skip the kinds of row to leave out and count, instead of refusing them
 * @param literalIds whether ids that look like placeholders, or damaged, are taken as they are
 * @param decimal the mark before the fraction
 * @param encoding of its text files that have no byte-order mark
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Profile(
    Map<Column, String> columns,
    Set<Scope> idScope,
    @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) Set<String> rowKey,
    @Nullable Long sequence,
    @Nullable String dateFormat,
    Map<String, Says> statuses,
    @Nullable Credits credits,
    @Nullable Minus minus,
    Map<String, String> bankNames,
    Map<String, String> ibanBanks,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean outsiders,
    Set<String> disjointFrom,
    @Nullable LocalDate changeover,
    Set<Skip> skip,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean literalIds,
    @Nullable DecimalMark decimal,
    @Nullable Charset encoding) {

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE, EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  /** Declares nothing, so only Crosscut's own names and plain values are understood. */
  public static final Profile NONE =
      new Profile(
          Map.of(), Set.of(), Set.of(), null, null, Map.of(), null, null, Map.of(), Map.of(), false,
          Set.of(), null, Set.of(), false, null, null);

  /** What else a name consists of. */
  public enum Scope {
    /** The booking day. */
    DAY,
    /** The payer's account. */
    ACCOUNT,
    /** The source's name. */
    SOURCE
  }

  /** What a status, a flag or an operation says of its row. */
  public enum Says {
    /** Nothing against its being a payment. */
    PAYMENT,
    /** No money has moved. */
    NONE,
    /** It replaces the row that has its key. */
    UPDATE,
    /** It takes back the row that has its key. */
    DELETE,
    /** It is no news, as the image from before an update is not. */
    IGNORE
  }

  /** The things that a credit can be. */
  public enum Credits {
    /** Money that went from {@code to_account} to {@code from_account}. */
    INCOMING,
    /** The same, in a statement that also writes each debit with a minus. */
    SIGNED,
    /** The same, in a statement that instead writes each credit with a minus. */
    NEGATIVE,
    /** The reversal of a payment from {@code from_account} to {@code to_account}. */
    REVERSALS,
    /** A payment like any other: the columns already say who paid. */
    PAYMENTS
  }

  /** The things that a minus can mean. */
  public enum Minus {
    /** It takes back an earlier payment. */
    REVERSAL,
    /** Money out, and nothing more: the columns say who paid, with a minus or without. */
    OUT,
    /** A debit of {@code from_account}. A row without one is money that came in to it. */
    DEBIT
  }

  /** Rows that do not become transfers. */
  public enum Skip {
    /** The same as {@link Profile#outsiders}. */
    OUTSIDERS,
    /** A row with an empty bank, account or amount, such as a line of totals. */
    INCOMPLETE,
    /** A row with an account such as NULL or N/A. */
    PLACEHOLDERS,
    /** A row marked as a credit, as where the file has each transfer's debit too. */
    CREDITS,
    /** In a file, only those credits that have an equal debit in it. */
    LEGS
  }

  /** The mark before the fraction; the other one may group thousands. */
  public enum DecimalMark {
    POINT,
    COMMA
  }

  /** What JSON leaves out is empty. The order is fixed, so equal profiles have equal JSON. */
  public Profile {
    columns = sorted(columns);
    idScope = sorted(idScope);
    rowKey = sorted(rowKey);
    statuses = sorted(statuses);
    bankNames = sorted(bankNames);
    ibanBanks = sorted(ibanBanks);
    disjointFrom = sorted(disjointFrom);
    skip = sorted(skip);
    outsiders |= skip.contains(Skip.OUTSIDERS);
    if (rowKey.stream().anyMatch(name -> Row.simplify(name).isEmpty())) {
      throw new IllegalArgumentException("a row_key is the names of one or more columns");
    }
    if (sequence != null && sequence < 0) {
      throw new IllegalArgumentException("a sequence is 0 or more");
    }
    if (dateFormat != null) {
      Times.formatter(dateFormat);
    }
    if (minus != null && minus != Minus.REVERSAL && turnsSigns(credits)) {
      throw new IllegalArgumentException("minus and credits both say what a minus is; give one");
    }
  }

  private static boolean turnsSigns(@Nullable Credits credits) {
    return credits == Credits.SIGNED || credits == Credits.NEGATIVE;
  }

  private static <K, V> Map<K, V> sorted(@Nullable Map<K, V> map) {
    return map == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(Map.copyOf(map)));
  }

  private static <T> Set<T> sorted(@Nullable Collection<T> items) {
    return items == null ? Set.of() : Collections.unmodifiableSet(new TreeSet<>(items));
  }

  /**
   * @throws IllegalArgumentException saying what is wrong with the JSON
   */
  public static Profile parse(String json) {
    try {
      refuseQuestions("", JSON.readTree(json));
      Profile profile = JSON.readValue(json, Profile.class);
      if (profile == null) {
        throw new IllegalArgumentException("a profile is a JSON object");
      }
      return profile;
    } catch (UnrecognizedPropertyException unknown) {
      throw new IllegalArgumentException(
          "a profile has no field %s, only %s"
              .formatted(Misread.show(unknown.getPropertyName()), unknown.getKnownPropertyIds()),
          unknown);
    } catch (JacksonException bad) {
      String cause =
          bad.getCause() instanceof IllegalArgumentException own
              ? own.getMessage()
              : bad.getOriginalMessage();
      throw new IllegalArgumentException(
          "the profile cannot be read: " + String.valueOf(cause).replaceAll(" ?of type `.*?`", ""),
          bad);
    }
  }

  private static void refuseQuestions(String name, JsonNode value) {
    if (value.isString() && value.asString().startsWith("? ")) {
      throw new IllegalArgumentException(
          "the draft's question about %s is still open: %s"
              .formatted(Misread.show(name), value.asString().substring(2)));
    }
    value.properties().forEach(entry -> refuseQuestions(entry.getKey(), entry.getValue()));
  }

  ObjectNode toTree() {
    return JSON.valueToTree(this);
  }

  public String toJson() {
    return JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this);
  }

  /** This with further declarations, which go first where the two differ. */
  public Profile with(Profile more) {
    return new Profile(
        both(columns, more.columns),
        more.idScope.isEmpty() ? idScope : more.idScope,
        more.rowKey.isEmpty() ? rowKey : more.rowKey,
        more.sequence == null ? sequence : more.sequence,
        more.dateFormat == null ? dateFormat : more.dateFormat,
        both(statuses, more.statuses),
        more.credits == null ? credits : more.credits,
        more.minus == null ? minus : more.minus,
        both(bankNames, more.bankNames),
        both(ibanBanks, more.ibanBanks),
        outsiders || more.outsiders,
        both(disjointFrom, more.disjointFrom),
        more.changeover == null ? changeover : more.changeover,
        both(skip, more.skip),
        literalIds || more.literalIds,
        more.decimal == null ? decimal : more.decimal,
        more.encoding == null ? encoding : more.encoding);
  }

  private static <K, V> Map<K, V> both(Map<K, V> first, Map<K, V> second) {
    Map<K, V> all = new TreeMap<>(first);
    all.putAll(second);
    return all;
  }

  private static <T> Set<T> both(Set<T> first, Set<T> second) {
    Set<T> all = new TreeSet<>(first);
    all.addAll(second);
    return all;
  }

  /**
   * Only what a bank still needs once the rows have Crosscut's own columns and values.
   *
   * @param key stands for its {@link #rowKey}
   */
  public Profile naming(Set<String> key) {
    return new Profile(
        key.isEmpty() ? Map.of() : Map.of(Column.OPERATION, "op"),
        idScope,
        key,
        null,
        null,
        Map.of(),
        null,
        null,
        Map.of(),
        Map.of(),
        outsiders,
        disjointFrom,
        changeover,
        Set.of(),
        false,
        null,
        null);
  }

  /** Only what says which bank is which. */
  public Profile ofBanks() {
    return new Profile(
        Map.of(), Set.of(), Set.of(), null, null, Map.of(), null, null, bankNames, ibanBanks, false,
        Set.of(), null, Set.of(), false, null, null);
  }

  /** Whether something is to be done with the rows that a column marks as credits. */
  public boolean actsOnCredits() {
    return minus != Minus.DEBIT
        && (skip.contains(Skip.CREDITS) || (credits != null && credits != Credits.PAYMENTS));
  }

  /** Whether it says that the source has no such column. */
  public boolean rulesOut(Column column) {
    return "".equals(columns.get(column));
  }
}
