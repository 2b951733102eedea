/** The hub's node and its half of a round. */
package org.crosscut.hub;
