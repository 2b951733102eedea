package org.crosscut.node.inprocess;

import java.util.Map;
import java.util.Objects;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.files.ContentName;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Snapshot;
import org.jspecify.annotations.Nullable;

/** A bank's voters in memory. {@code stored} gets each file by its name. */
public record LocalVoters(
    Snapshot snapshot, @Nullable LabelTable earlier, Map<String, byte[]> stored) implements Voters {
  @Override
  public byte[] answer(int shard, byte[] request) {
    return snapshot.answer(shard, request);
  }

  @Override
  public byte[] tailSince(byte[] mark) {
    return snapshot.tailSince(mark);
  }

  @Override
  public byte[] namePage(int page) {
    return snapshot.namePage(page);
  }

  @Override
  public byte[] excerpt(String table, int part, int parts) {
    return Objects.requireNonNull(earlier).excerpt(part, parts);
  }

  @Override
  public byte[] file(String name) {
    return Objects.requireNonNull(stored.get(name), name);
  }

  @Override
  public String store(int part, byte[] file) {
    String name = ContentName.of(file);
    stored.put(name, file);
    return name;
  }
}
