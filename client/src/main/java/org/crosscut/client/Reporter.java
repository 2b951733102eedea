package org.crosscut.client;

/** Where long work says how it is going. Any thread may call it, as often as it likes. */
public interface Reporter {
  Reporter SILENT =
      new Reporter() {
        @Override
        public void progress(String state) {}

        @Override
        public void note(String fact) {}
      };

  /** The present state, which replaces the last and need not be shown. */
  void progress(String state);

  /** Something that the user must see. */
  void note(String fact);
}
