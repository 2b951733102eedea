package org.crosscut.hub.round;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.SplitPage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.UploadTerms;

/** An upload of round 1 as it crosses the link. */
record Sealed(byte[] index, List<byte[]> parts) {
  static Sealed of(int bank, UploadHeader header, List<byte[]> roster, List<byte[]> pages) {
    return of(bank, header, roster, pages, List.of());
  }

  static Sealed of(
      int bank, UploadHeader header, List<byte[]> roster, List<byte[]> pages, List<byte[]> patch) {
    List<byte[]> bodies = Stream.of(roster, pages, patch).flatMap(List::stream).toList();
    byte[] entries = Packed.join(bodies.stream().map(Upload::entry).toArray(byte[][]::new));
    long cut = header.peers().get(bank).cut();
    UploadTerms.Pages form =
        pages.size() == EdgePage.count(header.vertices())
            ? UploadTerms.Pages.WHOLE
            : SplitPage.isEarly(pages.getFirst())
                ? UploadTerms.Pages.SPLIT_EARLY
                : SplitPage.isFar(pages.getFirst())
                    ? UploadTerms.Pages.SPLIT
                    : UploadTerms.Pages.LAYERED;
    return new Sealed(
        Upload.index(1, bank, header, entries, new UploadTerms(form, patch.size())),
        IntStream.range(0, bodies.size())
            .mapToObj(number -> Upload.part(1, bank, cut, number, bodies.get(number)))
            .toList());
  }
}
