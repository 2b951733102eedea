/**
 * What leaves a bank after alignment. It all goes through a {@link
 * org.crosscut.bank.round.upload.Post}, from the rank that codes it.
 *
 * <p>{@code Sparsifying} samples the share, with a word from the {@code OtherBanks}. The sample is
 * cut into {@code Pages}, and {@code Uploading} codes and sends them. From then on the hub is
 * reached by a {@code HubPost}.
 */
package org.crosscut.bank.round.upload;
