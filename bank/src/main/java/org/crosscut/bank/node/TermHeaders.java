package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import java.net.URLDecoder;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Terms;
import org.crosscut.site.http.ApiError;

/** The optional headers of {@code POST /v1/transfers}. */
final class TermHeaders {
  private TermHeaders() {}

  static Terms read(Context request) {
    String currency = request.header("Currency");
    String literalIds = request.header("Literal-Ids");
    String part = request.header("Load");
    if (literalIds != null && !literalIds.matches("(?i)true|false")) {
      throw new ApiError(400, "the header Literal-Ids is true or false");
    }
    if (currency != null && !currency.matches("([^%]|%\\p{XDigit}{2})*+")) {
      throw new ApiError(400, "the header Currency is a code such as EUR");
    }
    return new Terms(
        currency == null ? "" : URLDecoder.decode(currency, UTF_8),
        Boolean.parseBoolean(literalIds),
        part == null ? null : Load.Part.parse(part));
  }
}
