package org.crosscut.net.gateway;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.members.Contact;

/**
 * Where a site says that its voters' gateways are.
 *
 * @param changed whether it has ever added or removed one, so that others' settings may lack them
 */
public record Card(boolean changed, List<Contact.Address> gateways) {
  /** Those of seven voters, and of one that is being added. */
  private static final int MOST_GATEWAYS = 8;

  void write(ByteWriter out) {
    out.writeBoolean(changed).writeVarInt(gateways.size());
    gateways.forEach(each -> out.writeString(each.host()).writeVarInt(each.port()));
  }

  static Card read(ByteReader in) {
    boolean changed = in.readBoolean();
    int count = in.readVarInt();
    if (count > MOST_GATEWAYS) throw new FormatException("a site names " + count + " gateways");
    List<Contact.Address> gateways = new ArrayList<>();
    while (gateways.size() < count) {
      String host = in.readString();
      int port = in.readVarInt();
      if (port != (char) port) throw new FormatException("a gateway has the port " + port);
      gateways.add(new Contact.Address(host, port));
    }
    return new Card(changed, List.copyOf(gateways));
  }
}
