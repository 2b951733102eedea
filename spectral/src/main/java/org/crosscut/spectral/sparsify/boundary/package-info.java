/**
 * What banks tell each other so that the edges between them can be thinned.
 *
 * <p>Each bank sends its {@link org.crosscut.spectral.sparsify.boundary.Peers} the {@code Support}
 * that it gives their accounts. From that and its own share, it works out each own account's {@code
 * Footing}, and answers with classes. The {@link
 * org.crosscut.spectral.sparsify.boundary.CrossBankBound} joins those with the {@code Crossing}s
 * between banks. See journal/boundary-bound.md.
 */
package org.crosscut.spectral.sparsify.boundary;
