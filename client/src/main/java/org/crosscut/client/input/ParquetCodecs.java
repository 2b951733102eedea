package org.crosscut.client.input;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopCodecs;

/** The library's codecs, and the JDK's gzip, which the library would take from Hadoop. */
final class ParquetCodecs implements CompressionCodecFactory {
  private final CompressionCodecFactory library =
      HadoopCodecs.newFactory(new PlainParquetConfiguration(), 0);

  private static final class Gzip implements BytesInputDecompressor {
    @Override
    public BytesInput decompress(BytesInput page, int size) throws IOException {
      try (InputStream bytes = new GZIPInputStream(page.toInputStream())) {
        // Reading on to the end checks the page's own checksum.
        byte[] plain = bytes.readNBytes(size + 1);
        if (plain.length != size) {
          throw new IOException("a page has " + plain.length + " bytes, and not " + size);
        }
        return BytesInput.from(plain);
      }
    }

    @Override
    public void decompress(ByteBuffer page, int packedSize, ByteBuffer into, int size)
        throws IOException {
      BytesInput packed = BytesInput.from(page.slice(page.position(), packedSize));
      into.put(decompress(packed, size).toInputStream().slice(size));
    }

    @Override
    public void release() {}
  }

  @Override
  public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
    if (codec == CompressionCodecName.GZIP) {
      return new Gzip();
    }
    // Snappy would print a stack trace before it fails.
    File folder = new File(System.getProperty("java.io.tmpdir"));
    if (codec != CompressionCodecName.UNCOMPRESSED
        && !((folder.isDirectory() || folder.mkdirs()) && folder.canWrite())) {
      throw noNativeCode();
    }
    return library.getDecompressor(codec);
  }

  /** Snappy and Zstandard run native code, which they unpack into the temporary folder. */
  static BadInput noNativeCode() {
    return new BadInput(
        "its decompressor cannot be unpacked and run in %s. TMPDIR names another folder."
            .formatted(System.getProperty("java.io.tmpdir")));
  }

  @Override
  public BytesInputCompressor getCompressor(CompressionCodecName codec) {
    return library.getCompressor(codec);
  }

  @Override
  public void release() {
    library.release();
  }
}
