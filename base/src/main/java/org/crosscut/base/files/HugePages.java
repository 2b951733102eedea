package org.crosscut.base.files;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.crosscut.base.files.Libc.call;
import static org.crosscut.base.files.Libc.find;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory outside the heap that Linux can supply in one page fault, where the C library's takes 512
 * and is then zeroed a second time. Elsewhere it is ordinary memory.
 */
final class HugePages {
  static final int BYTES = 1 << 21;

  private HugePages() {}

  /** One page, which the arena frees. */
  static MemorySegment allocate(Arena arena) {
    return Libc.AVAILABLE ? Linux.allocate(arena) : arena.allocate(BYTES, Long.BYTES);
  }

  @SuppressWarnings("restricted")
  private static final class Linux {
    private static final int READ_AND_WRITE = 0x3;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle MMAP =
        find("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = find("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);

    /** It maps twice as much, to find an aligned stretch. The rest is never touched. */
    static MemorySegment allocate(Arena arena) {
      long length = 2L * BYTES;
      long start = (long) call(MMAP, 0L, length, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
      if (start == -1) throw new OutOfMemoryError("cannot map a page");
      // Advice for the whole lets neighbouring mappings merge, and their number is limited.
      Paging.Linux.advise(start, length, MADV_HUGEPAGE);
      return MemorySegment.ofAddress((start + BYTES - 1) & -BYTES)
          .reinterpret(BYTES, arena, _ -> call(MUNMAP, start, length));
    }
  }
}
