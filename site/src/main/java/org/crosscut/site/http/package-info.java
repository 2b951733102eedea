/**
 * The HTTP interface that all sites share. {@link org.crosscut.site.http.Api} is the server, with
 * TLS, tokens and errors; each {@code *Routes} class adds one group of calls to it.
 */
package org.crosscut.site.http;
