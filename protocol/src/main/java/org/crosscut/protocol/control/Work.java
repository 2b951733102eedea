package org.crosscut.protocol.control;

/**
 * How a site's computation for an attempt stands.
 *
 * @param <R> what it yields
 */
public sealed interface Work<R> {
  /** Not begun in this tenure. */
  record Idle<R>() implements Work<R> {}

  /** Under way. */
  record Running<R>(String stage) implements Work<R> {}

  /** Finished, with its files stored. */
  record Done<R>(R result) implements Work<R> {}

  /** Broken off by a failure; another attempt may succeed. */
  record Lost<R>(String cause) implements Work<R> {}

  /** No attempt can keep the promises. */
  record Refused<R>(String reason) implements Work<R> {}
}
