/** What the tests of all modules share: {@link org.crosscut.testing.KnownBug}. */
package org.crosscut.testing;
