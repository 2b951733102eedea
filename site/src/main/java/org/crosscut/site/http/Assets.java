package org.crosscut.site.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/** The files that ship in the jar: the console and the OpenAPI description. They hold no data. */
final class Assets {
  static final String DESCRIPTION = "openapi.json";

  /** Only this node's own files run, and the browser refuses to turn any string into markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "json", Api.JSON);

  private Assets() {}

  static void add(Api api) {
    api.get("/", Api.NO_TOKEN, request -> send(request, "console/", "index.html"));
    api.get("/console/{file}", Api.NO_TOKEN, r -> send(r, "console/", r.pathParam("file")));
    api.get("/v1/openapi.json", Api.NO_TOKEN, request -> send(request, "", DESCRIPTION));
  }

  private static void send(Context request, String folder, String name) throws IOException {
    String type = TYPES.get(name.substring(name.lastIndexOf('.') + 1));
    boolean plain = name.matches("[a-z-]+\\.[a-z]+");
    try (InputStream file = plain ? Assets.class.getResourceAsStream(folder + name) : null) {
      if (type == null || file == null) {
        throw new ApiError(404, "the console has no such file");
      }
      request.header("Content-Security-Policy", POLICY).header("Referrer-Policy", "no-referrer");
      request.contentType(type).result(file.readAllBytes());
    }
  }
}
