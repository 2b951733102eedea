package org.crosscut.client.input;

import static org.crosscut.client.input.Element.firstOf;

import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.crosscut.client.input.Payment.End;

/** A pacs.008 of any version: customers' credit transfers, as they pass between banks. */
final class CreditTransfers implements Message {
  static final String TAG = "FIToFICstmrCdtTrf";

  private final Consumer<Payment> out;
  private Element group = new Element("");
  private long count;

  CreditTransfers(Consumer<Payment> out) {
    this.out = out;
  }

  @Override
  public void start(XMLStreamReader xml) throws XMLStreamException {
    Element element = Element.read(xml);
    if (element.name.equals("GrpHdr")) group = element;
    if (!element.name.equals("CdtTrfTxInf")) return;
    count++;
    Element amount = element.get("IntrBkSttlmAmt");
    String day = firstOf(element.text("IntrBkSttlmDt"), group.text("IntrBkSttlmDt"));
    out.accept(
        new Payment(
            new End(element.get("DbtrAgt").bank(), element.get("DbtrAcct").account()),
            new End(element.get("CdtrAgt").bank(), element.get("CdtrAcct").account()),
            amount.text,
            amount.currency,
            id(element),
            firstOf(day, group.text("CreDtTm")),
            Payment.BOOKED,
            Entry.NONE));
  }

  /** The customer chooses the end-to-end id, and may use one twice, so that names nothing. */
  private String id(Element transfer) {
    String own = transfer.get("PmtId").reference("UETR", "TxId");
    return !own.isEmpty() || group.text("MsgId").isEmpty()
        ? own
        : group.text("MsgId") + "/" + count;
  }

  @Override
  public void end(String name) {
    String announced = group.text("NbOfTxs");
    if (!announced.isEmpty() && !announced.matches("0*" + count)) {
      throw new BadInput(
          "the message announces %s transactions, and has %d.".formatted(announced, count));
    }
  }
}
