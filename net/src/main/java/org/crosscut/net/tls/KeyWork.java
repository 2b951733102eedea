package org.crosscut.net.tls;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/** Work on key files, whose failures must tell an operator where to look. */
interface KeyWork<T> {
  T run() throws IOException, GeneralSecurityException;

  static <T> T in(Path place, KeyWork<T> work) throws IOException {
    try {
      return work.run();
    } catch (NoSuchFileException e) {
      throw new IOException("the key file " + e.getFile() + " is missing", e);
    } catch (GeneralSecurityException e) {
      throw new IOException("bad keys in " + place + ": " + e.getMessage(), e);
    }
  }
}
