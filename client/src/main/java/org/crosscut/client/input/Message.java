package org.crosscut.client.input;

import java.math.BigDecimal;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Makes {@link Payment}s of one ISO 20022 message, as its tags pass. */
interface Message {
  /** At a start tag. It may read on to the matching end tag, and then hears nothing of that. */
  void start(XMLStreamReader xml) throws XMLStreamException;

  void end(String name);

  /** The refusal of a count or sum that a message states, and that its content does not make. */
  static BadInput contradiction(String what, BigDecimal stated, BigDecimal found) {
    return new BadInput(
        ("%s is %s, but what it lists makes %s, so something is missing or damaged. Fetch it again,"
                + " or correct the total if the rest is right.")
            .formatted(what, stated.toPlainString(), found.toPlainString()));
  }
}
