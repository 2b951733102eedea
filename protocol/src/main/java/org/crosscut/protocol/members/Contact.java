package org.crosscut.protocol.members;

import java.util.List;
import java.util.regex.Pattern;

/**
 * How a bank that was admitted is known and reached.
 *
 * @param certificate that of its authority, as PEM
 * @param gateways one for each of its voters
 */
public record Contact(String certificate, List<Address> gateways) {
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9.:-]{0,252}");

  /** A host and port. */
  public record Address(String host, int port) {}

  public Contact {
    gateways = List.copyOf(gateways);
  }

  /** Whether that is a host's name or address. */
  public static boolean isHost(String text) {
    return HOST.matcher(text).matches();
  }
}
