/**
 * What formats are made of: {@link org.crosscut.base.codec.ByteWriter} and {@link
 * org.crosscut.base.codec.ByteReader} for fields, {@link org.crosscut.base.codec.Packed} for bare
 * arrays, {@link org.crosscut.base.codec.Narrow} for arrays between ranks, and {@link
 * org.crosscut.base.codec.Envelope} for a name, a version and a checksum. {@link
 * org.crosscut.base.codec.Sha256} names content. {@link org.crosscut.base.codec.WeightCode} rounds
 * the weights that leave a bank. Fixed-width numbers are little-endian.
 */
package org.crosscut.base.codec;
