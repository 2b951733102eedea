package org.crosscut.lab.groups;

import java.util.SplittableRandom;
import org.crosscut.lab.generate.Flow;

/** How a planted group moves money. The last four were held out when the ranking was set. */
enum Scheme {
  CHAIN,
  CYCLE,
  FAN_IN,
  FAN_OUT,
  LAYERS,
  FUNNEL,
  DIAMOND,
  TREE,
  FIGURE_EIGHT,
  MESH;

  private static final double PAID_ON = 0.97;

  /** Its payments, between places in it. Only the amounts' ratios matter. */
  void pay(int size, SplittableRandom random, Flow.Sink out) {
    int half = size / 2;
    int width = Math.max(2, size / 4);
    for (int i = 0; i < size; i++) {
      switch (this) {
        case CHAIN -> out.transfer(Math.max(0, i - 1), i, Math.pow(PAID_ON, i));
        case CYCLE -> out.transfer(i, (i + 1) % size, 1);
        case FAN_IN -> out.transfer(i, 0, 1);
        case FAN_OUT -> out.transfer(0, i, 1);
        case LAYERS -> {
          int next = (i / width + 1) * width;
          for (int payee = next; payee < Math.min(size, next + width); payee++) {
            out.transfer(i, payee, 1.0 / Math.min(width, size - next));
          }
        }
        case FUNNEL ->
            out.transfer(
                i <= half ? i : 0, i <= half ? 0 : i, 1.0 / (i <= half ? half : size - 1 - half));
        case DIAMOND -> {
          if (i < 2) continue;
          out.transfer(0, i, 1);
          out.transfer(i, 1, PAID_ON);
        }
        case TREE -> out.transfer((i - 1) / 2, i, 1.0 / Integer.highestOneBit(i + 1));
        case FIGURE_EIGHT -> {
          out.transfer(i, i == half ? 0 : (i + 1) % size, 1);
          if (i == half) out.transfer(0, i + 1, 1);
        }
        case MESH -> {
          for (int left = 3; left > 0; left--) out.transfer(i, random.nextInt(size), 1);
        }
      }
    }
  }
}
