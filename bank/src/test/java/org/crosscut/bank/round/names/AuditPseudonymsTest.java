package org.crosscut.bank.round.names;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.junit.jupiter.api.Test;

class AuditPseudonymsTest {
  private final List<byte[]> parts = List.of(part(7, "a"), part(3, "b"));

  @Test
  void anIndexReadsAsItsPartsInOrder() throws IOException {
    assertEquals(
        "pseudonym,account\n3,b\n7,a\n", csv(AuditPseudonyms.encodeIndex(List.of("1", "0"))));
  }

  @Test
  void anEarlierReleasesOneFileStillReads() throws IOException {
    assertEquals("pseudonym,account\n7,a\n", csv(parts.getFirst()));
  }

  private static byte[] part(int row, String name) {
    return Envelope.seal(
        "audit-pseudonyms", 2, new ByteWriter().writeVarInt(row).writeString(name).toArray());
  }

  private String csv(byte[] file) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    AuditPseudonyms.writeCsv(
        AuditPseudonyms.parts(file, name -> () -> parts.get(Integer.parseInt(name))), out);
    return out.toString(UTF_8);
  }
}
