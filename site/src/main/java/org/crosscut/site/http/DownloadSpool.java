package org.crosscut.site.http;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.crosscut.base.files.Disk;

/** Holds a reply in a nameless file to learn its length, in room that the log can spare. */
final class DownloadSpool implements AutoCloseable {
  private final FileChannel file;
  private final LongSupplier freeBytes;

  DownloadSpool(Path folder, LongSupplier freeBytes) throws IOException {
    Path name = folder.resolve("download-" + UUID.randomUUID());
    this.file = FileChannel.open(name, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    this.freeBytes = freeBytes;
  }

  /** Returns the length, or throws a 503 once the disk runs short. */
  long fill(Call.Download download) throws IOException {
    OutputStream guarded =
        new FilterOutputStream(Channels.newOutputStream(file)) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (freeBytes.getAsLong() - length < Disk.FLOOR_BYTES) {
              throw new ApiError(
                  503, "this node has too little disk for a download over HTTP/1.0; use HTTP/1.1");
            }
            out.write(bytes, offset, length);
          }
        };
    OutputStream buffered = new BufferedOutputStream(guarded, 1 << 16);
    download.writeTo(buffered);
    buffered.flush();
    return file.size();
  }

  void sendTo(OutputStream out) throws IOException {
    Channels.newInputStream(file.position(0)).transferTo(out);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
