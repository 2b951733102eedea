/** Keys, calls between nodes, the gateway and the replicated log. */
package org.crosscut.net;
