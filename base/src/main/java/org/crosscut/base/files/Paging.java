package org.crosscut.base.files;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Waits for the pages of a mapped file in a system call. A collection does not wait for a thread
 * that is in one. It does for one that is in a page fault, and all other threads wait with it.
 */
public final class Paging {
  private static final int MADV_WILLNEED = 3;

  /** Linux refuses it before 5.14, and where the disk fails. The reader then faults as usual. */
  private static final int MADV_POPULATE_READ = 22;

  private Paging() {}

  /** Returns once the stretch can be read without the disk. */
  public static void await(MemorySegment file, long from, long length) {
    if (file.isMapped() && Libc.AVAILABLE) {
      Linux.advise(file.address() + from, length, MADV_POPULATE_READ);
    }
  }

  /** Asks for the stretch alone, where a fault would read megabytes around it. */
  public static void request(MemorySegment file, long from, long length) {
    if (!file.isMapped()) return;
    if (Libc.AVAILABLE) Linux.advise(file.address() + from, length, MADV_WILLNEED);
    else file.asSlice(from, length).load();
  }

  static final class Linux {
    private static final MethodHandle MADVISE =
        Libc.find("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final int PAGE_BYTES = (int) Libc.call(Libc.find("getpagesize", JAVA_INT));

    private Linux() {}

    static void advise(long address, long length, int advice) {
      long start = address & -PAGE_BYTES;
      try {
        var _ = (int) MADVISE.invokeExact(start, address + length - start, advice);
      } catch (Throwable e) {
        throw Libc.failure(e);
      }
    }
  }
}
