package org.crosscut.bank.align;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** Ids cross a link entropy-coded, so a search of the bytes would miss them. This decodes them. */
public final class CapturedNames {
  private CapturedNames() {}

  public static List<String> decode(byte[] message) {
    return NameList.decode(message).stream().map(name -> new String(name, UTF_8)).toList();
  }
}
