package org.crosscut.hub.round;

import java.util.List;
import java.util.function.ObjIntConsumer;

/** Where the parts of the uploads come from. */
@FunctionalInterface
interface Parts {
  /** A part of one bank's upload. */
  record Part(int bank, int number) {}

  /**
   * Gives {@code reader} each part's body and its place in the list, from several threads. The list
   * has each bank's in the order in which they are due. After the first part of a page, it is given
   * the others in turn, under the same place.
   */
  void fetch(List<Part> parts, ObjIntConsumer<byte[]> reader);
}
