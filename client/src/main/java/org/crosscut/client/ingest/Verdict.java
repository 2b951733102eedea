package org.crosscut.client.ingest;

/** What is to be done with a file's row that has a pair. */
enum Verdict {
  SAVED,
  IN_DOUBT,
  NEW
}
