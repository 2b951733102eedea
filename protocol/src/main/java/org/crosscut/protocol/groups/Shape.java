package org.crosscut.protocol.groups;

import java.util.Locale;

/** How money runs among a group's accounts, as far as the payments between banks show. */
public enum Shape {
  WEB("pay each other"),
  CHAIN("pass money along a chain"),
  CYCLE("pass money round a cycle"),
  LAYERS("pass money on through layers"),
  FAN_IN("mostly pay one of them"),
  FAN_OUT("are mostly paid by one of them"),
  FUNNEL("pass money on through one of them");

  final String words;

  Shape(String words) {
    this.words = words;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
