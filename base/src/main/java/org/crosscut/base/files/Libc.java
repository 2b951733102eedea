package org.crosscut.base.files;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.Set;

/** Linux's C library, on the processors whose constants the callers know. */
final class Libc {
  static final boolean AVAILABLE =
      "Linux".equals(System.getProperty("os.name"))
          && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
          && Libc.class.getModule().isNativeAccessEnabled();

  private Libc() {}

  @SuppressWarnings("restricted")
  static MethodHandle find(String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }

  static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw failure(e);
    }
  }

  static RuntimeException failure(Throwable thrown) {
    if (thrown instanceof Error error) throw error;
    return new IllegalStateException("cannot call the C library", thrown);
  }
}
