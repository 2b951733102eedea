/** The inner loops on a {@link org.crosscut.spectral.kernel.Block} of short vectors. */
package org.crosscut.spectral.kernel;
