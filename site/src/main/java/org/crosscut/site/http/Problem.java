package org.crosscut.site.http;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import java.util.List;
import java.util.Map;
import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.protocol.Json;

/** An error reply. */
record Problem(int status, String detail, List<Remark> notes) {
  static final int UNEXPECTED = 500;

  Problem(int status, String detail) {
    this(status, detail, List.of());
  }

  static Problem of(Exception failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case ApiError e -> new Problem(e.status(), message);
      case Notes.Unseen e -> new Problem(e.status, message, e.notes);
      case HttpResponseException e -> new Problem(e.getStatus(), message);
      case Unavailable _, CatchingUp _, Aborted _, InterruptedException _ ->
          new Problem(503, message);
      default ->
          new Problem(
              UNEXPECTED,
              "the node failed with " + failure.getClass().getSimpleName() + "; see its log");
    };
  }

  byte[] body() {
    return Json.write(
        notes.isEmpty() ? Map.of("detail", detail) : Map.of("detail", detail, "notes", notes));
  }

  void send(Context request) {
    if (status == 401) {
      request.header("WWW-Authenticate", "Bearer");
    }
    if (status == 503) {
      request.header("Retry-After", "1");
    }
    request.status(status).contentType(Api.JSON).result(body());
  }
}
