package org.crosscut.bank.node;

import org.crosscut.bank.flows.FlowFile;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.site.http.Opened;

/** The kept clusterings' {@link FlowFile files of flows}, opened as reads need them. */
final class FlowFiles {
  private final Opened<String, FlowFile> opened;

  FlowFiles(FileStore files) {
    this.opened = new Opened<>(name -> files.read(name, FlowFile::decode));
  }

  FlowFile of(Clustering clustering) {
    String name = clustering.files().flows();
    return name == null ? FlowFile.NONE : opened.get(name);
  }
}
