package org.crosscut.ledger;

import java.util.regex.Pattern;

/**
 * Says that a batch is part of a file. As text, it is {@code ID BASIS NOTE}.
 *
 * <p>A sender checks a whole file by dry runs before it saves any of it. The basis makes sure that
 * no other file is saved between the first of those and its last batch.
 *
 * @param id the same whenever these rows are sent, in whatever order
 * @param basis the bank's, from {@link Holdings}, before the first dry run
 * @param note the sender's own; the bank keeps it, and does not read it
 */
public record FileLoad(String id, String basis, String note) {
  private static final Pattern FORM =
      Pattern.compile("(\\S{1,%d} ){2}\\S{1,%d}".formatted(Load.MAX_ID_CHARS, Load.MAX_NOTE_CHARS));

  /**
   * @throws BadBatch if the text is not of that form
   */
  public static FileLoad parse(String text) {
    if (!FORM.matcher(text).matches()) {
      throw new BadBatch("the header File is ID BASIS NOTE");
    }
    String[] words = text.split(" ");
    return new FileLoad(words[0], words[1], words[2]);
  }

  @Override
  public String toString() {
    return id + " " + basis + " " + note;
  }
}
