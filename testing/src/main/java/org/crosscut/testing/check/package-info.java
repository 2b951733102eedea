/**
 * What {@code bin/check} runs once all is compiled. {@link org.crosscut.testing.check.Check} puts
 * the lint and every test class into one queue, longest first, and gives each {@code Job} a lane of
 * {@code Cores} to itself. A class runs in a new JVM, under {@link
 * org.crosscut.testing.check.OneClass}.
 */
package org.crosscut.testing.check;
