package org.crosscut.lab.faults.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.protocol.Json;
import tools.jackson.databind.JsonNode;

/**
 * A fault test's folder.
 *
 * <pre>
 * plan.json          the {@link Plan}
 * calls.jsonl        a {@link Call} a line, in the order that they ended
 * faults.jsonl       a {@link Fault} a line; whoever causes faults on real hosts may add theirs
 * replies/NAME       each distinct long reply, once; a call holds "@NAME"
 * clusterings/ID/    the export of each published round, with its sparsifier
 * </pre>
 */
public record History(Path folder, Plan plan, List<Call> calls, List<Fault> faults) {
  static final String PLAN = "plan.json";
  static final String CALLS = "calls.jsonl";
  static final String FAULTS = "faults.jsonl";
  static final String REPLIES = "replies";
  static final String STORED = "@";

  public static History read(Path folder) throws IOException {
    return new History(
        folder,
        Folders.readJson(folder.resolve(PLAN), Plan.class),
        lines(folder.resolve(CALLS), Call.class),
        lines(folder.resolve(FAULTS), Fault.class));
  }

  public static Path export(Path folder, long clustering) {
    return folder.resolve("clusterings").resolve(Long.toString(clustering));
  }

  public Stream<Call> calls(Call.Kind kind) {
    return calls.stream().filter(call -> call.kind() == kind);
  }

  public String text(Call call) {
    try {
      return call.reply().startsWith(STORED)
          ? Files.readString(
              folder.resolve(REPLIES).resolve(call.reply().substring(STORED.length())))
          : call.reply();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public JsonNode json(Call call) {
    return Json.MAPPER.readTree(text(call));
  }

  private static <T> List<T> lines(Path file, Class<T> type) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.map(line -> Json.MAPPER.readValue(line, type)).toList();
    }
  }
}
