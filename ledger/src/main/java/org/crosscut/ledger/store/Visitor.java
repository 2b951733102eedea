package org.crosscut.ledger.store;

/** Hears of one of several records: its place among them, and bytes that it must not keep. */
@FunctionalInterface
public interface Visitor {
  void visit(int place, byte[] bytes, int from, int to);
}
