package org.crosscut.net.gateway;

import java.net.InetSocketAddress;

/** The way to one voter of another site. */
record Route(int to, InetSocketAddress address) {}
