package org.crosscut.base;

/** A round cannot keep its promises on this input, and trying again would not help. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The reason is shown to users at every site, so it must name no account and no amount. */
  public Refusal(String reason) {
    super(reason);
  }
}
