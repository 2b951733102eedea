package org.crosscut.spectral.sparsify.error;

/** Two vectors that have begun to gather where a sample errs most. */
interface Leads extends Start {
  /** Where one side's has. Its values are asked for only there. */
  Region region(int side);
}
