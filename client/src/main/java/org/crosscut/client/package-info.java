/** Input files, the HTTP client, export and local clusters. */
package org.crosscut.client;
