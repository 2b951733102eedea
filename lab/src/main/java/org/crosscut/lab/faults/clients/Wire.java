package org.crosscut.lab.faults.clients;

import java.io.IOException;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;

/** Carries one request to one node. A test of the checker puts a liar here. */
@FunctionalInterface
public interface Wire {
  Reply ask(String site, String node, Request request) throws IOException;

  static Wire to(ClusterClient cluster) {
    return (site, node, request) -> cluster.site(site).ask(node, request);
  }
}
