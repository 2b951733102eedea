/** What sites say to each other, and the round as state machines. No I/O. */
package org.crosscut.protocol;
