package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * A dictionary's {@link Page}s. After a sweep some are <em>stale</em>: they still spell records
 * that nobody can find. Each is written again in the background, or as it is opened for new
 * records. In a checkpoint:
 *
 * <pre>
 * Pages = stale:bytes count:varint fileName:string{count}
 * </pre>
 */
final class Pages implements AutoCloseable {
  private static final long LARGEST_BYTES = 17 << 20;

  private final Scratch scratch;
  private final Readers readers;
  private final Runnable onRetired;
  private final Tidier purger = new Tidier("ledger-ids-purge", this::purge);
  private final Queue<Page> retired = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  /** Replaced whole, under this object's lock. */
  private volatile Page[] pages = new Page[0];

  // Guarded by this.
  private final BitSet stale = new BitSet();
  private Holes holes = Holes.NONE;

  /** {@code onRetired} must see to it that {@link #deleteRetired} is called. */
  Pages(Scratch scratch, Readers readers, Runnable onRetired) {
    this.scratch = scratch;
    this.readers = readers;
    this.onRetired = onRetired;
  }

  /** For one of the {@link Readers}. */
  Page[] all() {
    return pages;
  }

  /** Likewise. Exactly the extent's records, however far the purge has got. */
  PageImage image(int at, Extent extent) {
    boolean needsTombstones = needsTombstones(at, extent);
    PageImage image = within(extent, at, pages[at]);
    return needsTombstones ? OpenPage.of(image, extent.holes).image(image.cells().length) : image;
  }

  /** Likewise. Where another process finds that image, if a file has it. */
  Optional<StoredPage> stored(int at, Extent extent) {
    return !needsTombstones(at, extent) && pages[at] instanceof PageFile page
        ? Optional.of(new StoredPage(page.file(), records(extent, at), holes(extent, at)))
        : Optional.empty();
  }

  private boolean needsTombstones(int at, Extent extent) {
    return isStale(at) && !extent.holes.withheld().isEmpty();
  }

  private static PageImage within(Extent extent, int at, Page page) {
    int records = records(extent, at);
    return page.image(records).without(records, holes(extent, at));
  }

  private static int records(Extent extent, int at) {
    return Math.min(Page.RECORDS, extent.size() - at * Page.RECORDS);
  }

  private static BitSet holes(Extent extent, int at) {
    return extent.holes.untaken(at, extent.cursor()).get(0, records(extent, at));
  }

  /** For the thread that adds, as one of the readers. */
  OpenPage open(int at, Extent extent) {
    boolean isNew = at == pages.length;
    if (!isNew && !isStale(at) && pages[at] instanceof OpenPage page) return page;
    OpenPage opened =
        isNew ? new OpenPage() : OpenPage.of(within(extent, at, pages[at]), extent.holes);
    synchronized (this) {
      renew(at, opened);
    }
    return opened;
  }

  /** Begins to write those pages again, without what the holes leave out. */
  synchronized void sweep(Holes left, BitSet changed) {
    holes = left;
    stale.or(changed);
    for (int at = 0; at < pages.length; at++) {
      // The cursor may not come back to it, and it must not stay in the heap.
      if (pages[at] instanceof OpenPage) stale.set(at);
    }
    purger.wake();
  }

  /** Maps the pages before this one. One thread at a time saves, deletes or makes a checkpoint. */
  void saveBefore(int end) throws IOException {
    for (int at = 0; at < end; at++) {
      if (pages[at] instanceof OpenPage page) {
        PageFile saved = PageFile.open(page.save(scratch));
        synchronized (this) {
          if (pages[at] == page) set(at, saved);
          else retire(saved);
        }
      }
    }
  }

  /** {@code lock} keeps saves and checkpoints out. */
  void deleteRetired(Object lock) throws IOException {
    List<Page> unused = List.copyOf(retired);
    if (unused.isEmpty()) return;
    readers.await();
    for (Page page : unused) {
      synchronized (lock) {
        retired.remove(page);
        page.delete();
      }
    }
  }

  boolean isTidy() {
    return purger.isIdle();
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    Page[] all;
    synchronized (this) {
      all = pages;
      manifest.writeBytes(stale.toByteArray()).writeVarInt(all.length);
      // A purge that found no room is tried again.
      if (!stale.isEmpty()) purger.wake();
    }
    for (Page page : all) manifest.writeString(scratch.share(page.save(scratch), folder));
  }

  void restore(Path folder, ByteReader manifest, Holes left) throws IOException {
    BitSet changed = BitSet.valueOf(manifest.readBytes());
    for (int at = 0, count = manifest.readVarInt(); at < count; at++) {
      set(at, PageFile.open(scratch.adopt(folder, manifest.readString())));
    }
    sweep(left, changed);
  }

  /** Comes before the thread that deletes is closed, and {@link #close} after. */
  void stop() {
    closed = true;
    purger.close();
  }

  @Override
  public void close() {
    Arrays.stream(pages).forEach(Page::close);
    retired.forEach(Page::close);
  }

  private void purge() throws IOException {
    while (!closed && scratch.hasRoomFor(LARGEST_BYTES)) {
      int at;
      Extent swept;
      synchronized (this) {
        // From the last, since new records open the first.
        at = stale.length() - 1;
        swept = new Extent(holes, 0);
      }
      if (at < 0) return;
      PageImage image = readers.during(() -> scratch.checked(() -> within(swept, at, pages[at])));
      PageFile clean = PageFile.open(OpenPage.of(image, swept.holes).save(scratch));
      synchronized (this) {
        if (stale.get(at) && holes == swept.holes) renew(at, clean);
        else retire(clean);
      }
    }
  }

  private synchronized boolean isStale(int at) {
    return stale.get(at);
  }

  private void renew(int at, Page fresh) {
    Page[] before = pages;
    set(at, fresh);
    stale.clear(at);
    if (at < before.length) retire(before[at]);
  }

  private void retire(Page page) {
    retired.add(page);
    onRetired.run();
  }

  private synchronized void set(int at, Page page) {
    Page[] changed = Arrays.copyOf(pages, Math.max(pages.length, at + 1));
    changed[at] = page;
    pages = changed;
  }
}
