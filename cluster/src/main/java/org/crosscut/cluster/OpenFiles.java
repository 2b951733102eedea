package org.crosscut.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.protocol.members.Membership;

/** Sees beforehand whether the link process, which holds every link's sockets, may open them. */
final class OpenFiles {
  /** One toward either end. */
  private static final int SOCKETS_A_LANE = 2;

  /** Its jars, and the sockets of calls that are being replaced. */
  private static final int SPARE = 256;

  private OpenFiles() {}

  /** The processes that this one starts inherit its limit. */
  static void check(ClusterSpec spec) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      long limit = system.getMaxFileDescriptorCount();
      if (limit < needed(spec)) {
        throw new Failure(
            ("this cluster's links need %d open files in one process, and the limit is %d. Raise it"
                    + " (ulimit -n), or use fewer banks or a lower --nodes-per-bank.")
                .formatted(needed(spec), limit));
      }
    }
  }

  /** Each site's leader calls every voter of the sites after it. */
  static long needed(ClusterSpec spec) {
    List<String> sites = spec.sites();
    boolean crowd = Membership.isCrowd(spec.banks().size());
    long lanes = 0;
    for (int callers = 0; callers < sites.size(); callers++) {
      int lanesACall = crowd && callers < spec.banks().size() ? 1 : 2;
      lanes += (long) lanesACall * callers * spec.size(sites.get(callers)).voters();
    }
    return SOCKETS_A_LANE * lanes + SPARE;
  }
}
