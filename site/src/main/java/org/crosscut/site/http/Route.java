package org.crosscut.site.http;

import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.util.Set;
import org.crosscut.site.Tokens.Role;
import org.crosscut.site.audit.AuditEntry.Action;
import org.jspecify.annotations.Nullable;

/**
 * One call.
 *
 * @param roles any one of which admits a caller; the call is open to all only if there is none
 * @param audited what the audit log calls it, if it is recorded
 */
record Route(
    HandlerType method, String path, Set<Role> roles, @Nullable Action audited, Handler handler) {
  /** The ledger is its record. */
  private static final String TRANSFERS = "/v1/transfers";

  Route {
    if (!method.equals(HandlerType.GET) && audited == null && !path.equals(TRANSFERS)) {
      throw new IllegalArgumentException(path + " changes the site, so it needs an action");
    }
  }

  /** Whether it has a line in the audit log before it takes effect. */
  boolean changes() {
    return !method.equals(HandlerType.GET) && audited != null;
  }

  /** Whether its memory follows what is stored, and not its body. A decision reads its lead. */
  boolean reads() {
    return method.equals(HandlerType.GET) || roles.equals(Api.ANALYSIS);
  }

  /** The pattern, never a path that was sent. */
  String label() {
    return method.name() + " " + path;
  }
}
