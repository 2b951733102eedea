/**
 * Makes cluster ids last from one round to the next. {@link org.crosscut.spectral.lasting.Overlaps}
 * counts the accounts that two clusterings share, {@code Matching} names the new clusters after the
 * old, and {@link org.crosscut.spectral.lasting.LastingIds} goes back to the old partition when the
 * new one differs without being better.
 */
package org.crosscut.spectral.lasting;
