package org.crosscut.client.input;

import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Makes {@link Payment}s of one ISO 20022 message, as its tags pass. */
interface Message {
  /** At a start tag. It may read on to the matching end tag, and then hears nothing of that. */
  void start(XMLStreamReader xml) throws XMLStreamException;

  void end(String name);
}
