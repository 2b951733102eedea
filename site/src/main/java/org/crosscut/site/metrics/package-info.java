/**
 * What a voter tells Prometheus. {@link org.crosscut.site.metrics.Metrics} is the registry, and
 * {@link org.crosscut.site.metrics.VoterMetrics} fills it with what banks and hub have in common.
 * No label may hold text from a request, so none can hold an account id.
 */
package org.crosscut.site.metrics;
