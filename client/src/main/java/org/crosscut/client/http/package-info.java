/**
 * The client side of the HTTP API.
 *
 * <p>{@link org.crosscut.client.http.ClusterFile} says where the sites are. A {@link
 * org.crosscut.client.http.SiteClient} sends a {@link org.crosscut.client.http.Request} to
 * whichever of a site's nodes can answer, and a {@link org.crosscut.client.http.ClusterClient}
 * holds one for each site and runs rounds.
 */
package org.crosscut.client.http;
