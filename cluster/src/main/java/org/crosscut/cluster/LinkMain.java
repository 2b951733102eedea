package org.crosscut.cluster;

import java.nio.file.Path;
import org.crosscut.node.ProcessMain;

/** Where a local cluster's link process begins: {@code LinkMain FOLDER}. */
public final class LinkMain {
  private LinkMain() {}

  public static void main(String[] arguments) {
    ProcessMain.run(() -> ProcessMain.closeAtExit(Link.start(Path.of(arguments[0]))));
  }
}
