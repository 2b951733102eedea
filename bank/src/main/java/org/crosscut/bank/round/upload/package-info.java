/**
 * What leaves a bank after alignment. It all goes through a {@link
 * org.crosscut.bank.round.upload.Post}, from the rank that codes it.
 *
 * <p>{@code Sparsifying} swaps classes with the peers and samples the share. {@code Pages} codes
 * the sample in layers as it grows, and {@code Uploading} sends them. From then on the hub is
 * reached by a {@code HubPost}.
 */
package org.crosscut.bank.round.upload;
