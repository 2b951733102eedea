package org.crosscut.client.input;

import static org.crosscut.client.input.Element.firstOf;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.crosscut.client.input.Payment.End;

/** A pacs.008 of any version: customers' credit transfers, as they pass between banks. */
final class CreditTransfers implements Message {
  static final String TAG = "FIToFICstmrCdtTrf";

  private final Consumer<Payment> out;
  private Element group = new Element("");
  private final Set<String> currencies = new HashSet<>();
  private BigDecimal settled = BigDecimal.ZERO;
  private BigDecimal instructed = BigDecimal.ZERO;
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
    if (!amount.text.isEmpty()) {
      currencies.add(amount.currency);
      settled = settled.add(amount.number());
      instructed =
          instructed.add(
              (element.text("InstdAmt").isEmpty() ? amount : element.get("InstdAmt")).number());
    }
    Element ids = element.get("PmtId");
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
            Entry.NONE,
            new Reference(ids.reference("UETR"), ids.reference("TxId"), "", false, null)));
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
    Element sum = group.get("CtrlSum");
    if (!sum.text.isEmpty()
        && sum.number().compareTo(settled) != 0
        && sum.number().compareTo(instructed) != 0) {
      throw Message.contradiction("the message's CtrlSum", sum.number(), settled);
    }
    Element total = group.get("TtlIntrBkSttlmAmt");
    if (!total.text.isEmpty()
        && currencies.equals(Set.of(total.currency))
        && total.number().compareTo(settled) != 0) {
      throw Message.contradiction("the message's TtlIntrBkSttlmAmt", total.number(), settled);
    }
  }
}
