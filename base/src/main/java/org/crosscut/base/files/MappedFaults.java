package org.crosscut.base.files;

/** A mapped file shows a bad sector, or that it was cut short, by an {@link InternalError}. */
public final class MappedFaults {
  private MappedFaults() {}

  /**
   * Throws that of this thread's reads so far, if any. Compiled code goes on with a wrong value
   * until it next calls into the virtual machine, as this does.
   */
  public static void raise() {
    var _ = Thread.holdsLock(MappedFaults.class);
  }
}
