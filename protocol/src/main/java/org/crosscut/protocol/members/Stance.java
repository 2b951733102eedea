package org.crosscut.protocol.members;

import java.util.List;

/** Which members a bank goes by, and the changes that its admin has asked for. */
public record Stance(Membership.Edition edition, List<Motion> motions) {}
