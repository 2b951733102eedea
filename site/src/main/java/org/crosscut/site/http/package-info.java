/**
 * The HTTP interface that all sites share.
 *
 * <ul>
 *   <li>{@link org.crosscut.site.http.Api} is the server. It takes each {@code Call} through {@code
 *       Access} (tokens), {@code KnownParameters}, its {@code Route}'s handler and the {@code
 *       Auditor}; a failure becomes a {@code Problem}. {@code Jetty} holds TLS and the other
 *       settings of the server below. A read that fails with {@link
 *       org.crosscut.site.http.CatchingUp} goes to the {@code ReadRelay}.
 *   <li>{@code Bodies} takes in a request's body before all that, within a shared {@code BodyRoom}.
 *   <li>Each {@code *Routes} class adds one group of calls. They pick a clustering from the {@link
 *       org.crosscut.site.http.ServedClusterings}, and read the request with {@code Parameters},
 *       {@code Paging} and {@code Sorting}.
 *   <li>{@code Assets} serves this package's resources: {@code openapi.json}, and the web console,
 *       whose {@code main.js} maps its modules.
 * </ul>
 */
package org.crosscut.site.http;
