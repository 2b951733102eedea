/**
 * What a site needs, before it exists. A {@link org.crosscut.node.plan.Workload} gives the counts
 * that its ledger will have, and a {@link org.crosscut.node.plan.SitePlan} puts those through the
 * estimates and the choice of a team by which a round is admitted. See journal/the-month.md.
 */
package org.crosscut.node.plan;
