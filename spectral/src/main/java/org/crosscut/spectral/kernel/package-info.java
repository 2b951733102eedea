/**
 * The inner loops on a {@link org.crosscut.spectral.kernel.Block} of short vectors. {@link
 * org.crosscut.spectral.kernel.Kernel} is the interface, {@code VectorKernel} implements it with
 * the Vector API, and {@code ScalarKernel} is the fallback and the oracle that tests hold it to.
 */
package org.crosscut.spectral.kernel;
