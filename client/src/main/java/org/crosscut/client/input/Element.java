package org.crosscut.client.input;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.crosscut.ledger.rows.Misread;

/** A small piece of an ISO 20022 message, such as one transaction. Namespaces are ignored. */
final class Element {
  private static final Element ABSENT = new Element("");
  private static final Predicate<String> DECIMAL =
      Pattern.compile("[+-]?(\\d{1,40}(\\.\\d{0,40})?|\\.\\d{1,40})").asMatchPredicate();

  final String name;
  String text = "";

  /** Of an amount, the only kind of element that has an attribute. */
  String currency = "";

  private List<Element> children = List.of();

  Element(String name) {
    this.name = name;
  }

  /** Reads from the start tag that the reader is at to its end tag. */
  static Element read(XMLStreamReader xml) throws XMLStreamException {
    Element element = new Element(xml.getLocalName());
    if (xml.getAttributeCount() > 0) {
      element.currency = Objects.requireNonNullElse(xml.getAttributeValue(null, "Ccy"), "");
    }
    for (int event = xml.next(); event != END_ELEMENT; event = xml.next()) {
      if (event == START_ELEMENT) {
        element.add(read(xml));
      } else if ((event == CHARACTERS || event == CDATA) && !xml.isWhiteSpace()) {
        element.text = element.text.isEmpty() ? xml.getText() : element.text + xml.getText();
      }
    }
    element.text = element.text.strip();
    return element;
  }

  void add(Element child) {
    if (children.isEmpty()) children = new ArrayList<>(4);
    children.add(child);
  }

  boolean exists() {
    return !name.isEmpty();
  }

  /** The first child of that name, or an element that has nothing in it. */
  Element get(String child) {
    for (int at = 0; at < children.size(); at++) {
      if (children.get(at).name.equals(child)) return children.get(at);
    }
    return ABSENT;
  }

  List<Element> all(String child) {
    return children.stream().filter(each -> each.name.equals(child)).toList();
  }

  /** All amounts in it, at any depth. */
  List<Element> amounts() {
    return currency.isEmpty()
        ? children.stream().flatMap(child -> child.amounts().stream()).toList()
        : List.of(this);
  }

  BigDecimal number() {
    if (!DECIMAL.test(text)) {
      throw new BadInput(
          "%s is %s, and no number.".formatted(firstOf(name, "an amount"), Misread.show(text)));
    }
    return new BigDecimal(text);
  }

  boolean isTrue() {
    return text.equalsIgnoreCase("true") || text.equals("1");
  }

  /** Of an entry, a balance or a total. */
  boolean isDebit() {
    return text("CdtDbtInd").equals("DBIT");
  }

  /** Of an account. */
  boolean hasIban() {
    return !get("Id").text("IBAN").isEmpty();
  }

  /** The text of a child, or "". */
  String text(String child) {
    return get(child).text;
  }

  /** The first of these references that is given, or "". */
  String reference(String... names) {
    for (String each : names) {
      String value = text(each);
      if (!value.isEmpty()
          && !value.equalsIgnoreCase("NOTPROVIDED")
          && !value.equalsIgnoreCase("NONREF")) {
        return value;
      }
    }
    return "";
  }

  /** Of an account, its id. */
  String account() {
    return firstOf(get("Id").text("IBAN"), get("Id").get("Othr").reference("Id"));
  }

  /** Of an agent, its BIC in the shortest form, or else its clearing code, other id or name. */
  String bank() {
    Element bank = get("FinInstnId");
    String bic = bank.reference("BICFI", "BIC");
    return firstOf(
        bic.length() == 11 && bic.endsWith("XXX") ? bic.substring(0, 8) : bic,
        bank.get("ClrSysMmbId").text("MmbId"),
        bank.get("Othr").reference("Id"),
        bank.reference("Nm"));
  }

  static String firstOf(String... values) {
    for (String value : values) {
      if (!value.isEmpty()) return value;
    }
    return "";
  }
}
