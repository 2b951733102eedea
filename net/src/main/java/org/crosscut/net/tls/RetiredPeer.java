package org.crosscut.net.tls;

import javax.net.ssl.SSLPeerUnverifiedException;

/** A sound certificate, of a node that its site has removed or retired. */
public final class RetiredPeer extends SSLPeerUnverifiedException {
  private static final long serialVersionUID = 1;

  RetiredPeer(String node) {
    super(node + " is retired");
  }
}
