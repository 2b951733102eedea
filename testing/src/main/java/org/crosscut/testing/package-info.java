/**
 * What the tests of all modules share: {@link org.crosscut.testing.KnownBug}, {@link
 * org.crosscut.testing.Ports} and {@link org.crosscut.testing.Trees}.
 */
package org.crosscut.testing;
