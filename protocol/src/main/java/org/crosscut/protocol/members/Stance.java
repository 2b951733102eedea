package org.crosscut.protocol.members;

import java.util.List;

/** Which members a bank goes by, the changes that its admin has asked for, and its site's level. */
public record Stance(Membership.Edition edition, List<Motion> motions, int level) {}
