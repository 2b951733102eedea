/** What every node runs: configuration, workers, HTTP and the console. */
package org.crosscut.site;
