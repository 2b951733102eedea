package org.crosscut.client.input;

import static javax.xml.stream.XMLStreamConstants.DTD;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import javax.xml.stream.Location;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Medium;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/** The transactions of a file's ISO 20022 messages, in any envelope, read as a stream. */
final class MessageTable implements Table {
  private static final int MOST_TEXT_CHARS = 1 << 20;
  private static final int ENVELOPE_BYTES = 1 << 16;
  private static final XMLInputFactory XML = factory();
  private static final String ONLY = "Only pacs.008 and camt.053 are read.";

  private final InputStream bytes;
  private final Layout layout;
  private final Dossier dossier;

  private final @Nullable String holder;
  private final Queue<Payment> ready = new ArrayDeque<>();
  private @Nullable XMLStreamReader xml;
  private @Nullable Message message;
  private String lastTag = "";
  private boolean hadMessage;
  private Entry entry = Entry.NONE;
  private @Nullable Reference reference;
  private long line;

  MessageTable(Path file, @Nullable String holder, Layout layout, Dossier dossier)
      throws IOException {
    this.dossier = dossier;

    this.holder = holder;
    this.layout = layout;
    bytes = TextTable.bytesOf(file);
  }

  static MessageTable open(
      Path file, Profile profile, @Nullable String holder, List<String> partition, Dossier dossier)
      throws IOException {
    List<String> names = Table.header(Payment.HEADER, partition);
    return new MessageTable(
        file, holder, new Layout(names, 0, profile, Medium.FILE, holder != null), dossier);
  }

  private static XMLInputFactory factory() {
    XMLInputFactory factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty(XMLInputFactory.IS_COALESCING, true);
    factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, MOST_TEXT_CHARS);
    return factory;
  }

  /** Tells a message, or what is left of one, from other XML that a delivery may come with. */
  static boolean isMessage(Path file) {
    String head = Format.head(file, ENVELOPE_BYTES).replace("\0", "");
    return Stream.of("iso:20022", CreditTransfers.TAG, Statements.TAG).anyMatch(head::contains)
        || !(head.contains("</") || head.contains("/>"));
  }

  /** The bank that wrote a statement, or "" if it does not say. Null for any other file. */
  static @Nullable String servicer(Path file, BankNames names) {
    if (Format.of(file) != Format.XML) return null;
    try (InputStream in = TextTable.bytesOf(file)) {
      XMLStreamReader start = XML.createXMLStreamReader(in);
      while (start.hasNext() && start.next() != DTD) {
        String tag = start.isStartElement() ? start.getLocalName() : "";
        if (tag.equals(CreditTransfers.TAG)) break;
        if (tag.equals("Acct")) {
          Element account = Element.read(start);
          return names
              .of(account.get("Svcr").bank(), account.account())
              .map(BankNames.Bank::name)
              .orElse("");
        }
      }
      return null;
    } catch (IOException | XMLStreamException _) {
      // Reading it will say what is wrong.
      return null;
    }
  }

  @Override
  public @Nullable TableRow next() throws IOException {
    line++;
    try {
      if (xml == null) xml = XML.createXMLStreamReader(bytes);
      while (ready.isEmpty() && xml.hasNext()) {
        step(xml);
      }
    } catch (XMLStreamException malformed) {
      Location at = malformed.getLocation();
      throw new BadInput(
          "the XML is malformed or cut short%s: %s"
              .formatted(
                  at == null ? "" : " on line " + at.getLineNumber(),
                  String.valueOf(malformed.getMessage()).lines().findFirst().orElse("")));
    }
    if (!hadMessage) throw new BadInput("the XML has no ISO 20022 message. " + ONLY);
    Payment payment = ready.poll();
    if (payment == null) return null;
    entry = payment.entry();
    reference = payment.reference();
    String day = payment.day();
    String[] values = {
      payment.from().bank(),
      payment.from().account(),
      payment.to().bank(),
      payment.to().account(),
      payment.amount(),
      payment.currency(),
      payment.id(),
      // A date may have a zone and no time.
      day.length() > 10 && day.charAt(10) != 'T' ? day.substring(0, 10) : day,
      payment.status()
    };
    return new TableRow(values, line, false);
  }

  private void step(XMLStreamReader reader) throws XMLStreamException {
    int event = reader.next();
    if (event == DTD) {
      throw new BadInput("the XML has a DOCTYPE, which no ISO 20022 message does.");
    } else if (event == START_ELEMENT && message == null) {
      message = begin(reader.getLocalName());
      hadMessage |= message != null;
      lastTag = reader.getLocalName();
    } else if (event == START_ELEMENT && message != null) {
      message.start(reader);
    } else if (event == END_ELEMENT && message != null) {
      message.end(reader.getLocalName());
      if (reader.getLocalName().equals(lastTag)) message = null;
    }
  }

  /** Null for a tag of the envelope. Another kind of message may move money, so it is refused. */
  private @Nullable Message begin(String tag) {
    if (tag.equals(CreditTransfers.TAG)) return new CreditTransfers(ready::add);
    if (tag.equals(Statements.TAG)) {
      if (holder == null) throw new BadInput("a statement is one bank's own. Name it with --bank.");
      return new Statements(
          ready::add, holder, dossier, layout.profile().skip().contains(Profile.Skip.INCOMPLETE));
    }
    if (lastTag.equals("Document")) throw new BadInput("the message is a " + tag + ". " + ONLY);
    if (tag.equals("GrpHdr") || tag.equals("Assgnmt")) {
      throw new BadInput("the message is a " + lastTag + ". " + ONLY);
    }
    return null;
  }

  @Override
  public List<String> remarks() {
    return dossier.remarks();
  }

  @Override
  public Entry entry() {
    return entry;
  }

  @Override
  public @Nullable Reference reference() {
    return reference;
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public String place(long number) {
    return Format.XML.place(number);
  }

  @Override
  public boolean suggestsDecimalComma() {
    return false;
  }

  @Override
  public boolean hasTypedAmounts() {
    return true;
  }

  @Override
  public void close() throws IOException {
    bytes.close();
  }
}
