/**
 * From a share to its upload. {@link org.crosscut.bank.round.upload.Sparsifying} samples the share,
 * {@code Pages} codes the sample, and {@code Uploading} sends it. After alignment, all that leaves
 * the bank goes through {@link org.crosscut.bank.round.upload.Post}.
 */
package org.crosscut.bank.round.upload;
