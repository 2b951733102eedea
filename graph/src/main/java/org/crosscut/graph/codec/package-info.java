/**
 * What formats are made of: {@link org.crosscut.graph.codec.ByteWriter} and {@link
 * org.crosscut.graph.codec.ByteReader} for fields, {@link org.crosscut.graph.codec.Packed} for bare
 * arrays, {@link org.crosscut.graph.codec.Narrow} for arrays between ranks, and {@link
 * org.crosscut.graph.codec.Envelope} for a name, a version and a checksum. {@link
 * org.crosscut.graph.codec.Sha256} names content. {@link org.crosscut.graph.codec.WeightCode}
 * rounds the weights that leave a bank. Fixed-width numbers are little-endian.
 */
package org.crosscut.graph.codec;
