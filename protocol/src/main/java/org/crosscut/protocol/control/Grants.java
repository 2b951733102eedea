package org.crosscut.protocol.control;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Deals out the room under one round's bound, so that all sites may use their allowances at once.
 * What one has been given is taken for spent until it says that it goes by less.
 */
final class Grants {
  /** A site is given more once it is down to this part of a fair share. */
  private static final int LOW_WATER = 4;

  /** While not all fits, one part in this many is kept for the signals that may raise the bound. */
  private static final int KEPT_FOR_SIGNALS = 8;

  /**
   * What is known of one site's bytes.
   *
   * @param wanted what it has sent or queued
   * @param obeyed the allowance that it goes by, if it has told
   */
  record Need(long sent, long wanted, OptionalLong obeyed) {
    static Need of(long sent, @Nullable Report told) {
      return told == null
          ? new Need(sent, sent, OptionalLong.empty())
          : new Need(sent, Math.max(sent, told.wantedBytes()), OptionalLong.of(told.allowance()));
    }
  }

  private final long[] offered;

  /** By site, the highest allowance that it may still go by. */
  private final long[] outstanding;

  Grants(int sites) {
    offered = new long[sites];
    outstanding = new long[sites];
  }

  /** How many bytes the site may have sent before its data must wait. */
  long allowance(int site) {
    return offered[site];
  }

  /** {@code room} is for all that the sites send in the round, and their needs are by site. */
  void deal(long room, List<Need> needs) {
    long free = room;
    for (int site = 0; site < offered.length; site++) {
      long obeyed = needs.get(site).obeyed.orElse(-1);
      outstanding[site] = obeyed == offered[site] ? obeyed : Math.max(obeyed, outstanding[site]);
      free -= Math.max(needs.get(site).sent, outstanding[site]);
    }
    long fair = Math.floorDiv(room - needs.stream().mapToLong(Need::wanted).sum(), offered.length);
    long[] due =
        fair >= 0
            ? needs.stream().mapToLong(need -> need.wanted + fair).toArray()
            : inTurn(room, needs);
    long leeway = Math.max(0, fair - fair / LOW_WATER);
    boolean lacking = false;
    for (int site = 0; site < offered.length; site++) {
      if (offered[site] >= due[site] - leeway) continue;
      long held = Math.max(needs.get(site).sent, outstanding[site]);
      long raised = Math.min(due[site], held + Math.max(0, free));
      lacking |= raised < due[site] - leeway;
      // An allowance for what has been sent already would be news, and let nothing go.
      if (raised <= needs.get(site).sent) continue;
      free -= Math.max(0, raised - held);
      offered[site] = Math.max(offered[site], raised);
      outstanding[site] = Math.max(outstanding[site], raised);
    }
    for (int site = 0; lacking && site < offered.length; site++) {
      // Only once it has answered, or an old report could pass for the answer to this.
      if (needs.get(site).obeyed.equals(OptionalLong.of(offered[site]))) {
        offered[site] = Math.min(offered[site], due[site]);
      }
    }
  }

  /**
   * Serves the sites in their order, in which banks also read each other's lists of accounts. Each
   * list that arrives may show that the graph, and so the bound, is larger.
   */
  private static long[] inTurn(long room, List<Need> needs) {
    long[] due = needs.stream().mapToLong(Need::sent).toArray();
    long kept = room / KEPT_FOR_SIGNALS;
    long left = Math.max(0, room - kept - Arrays.stream(due).sum());
    // A site's signals use up its allowance too, while that is on its way.
    long forSignals = kept / due.length / 2;
    for (int site = 0; site < due.length; site++) {
      long queued = needs.get(site).wanted - due[site];
      long more = queued == 0 ? 0 : Math.min(left, queued + forSignals);
      due[site] += more;
      left -= more;
    }
    return due;
  }
}
