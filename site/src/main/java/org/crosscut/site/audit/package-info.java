/**
 * A voter's audit log. {@link org.crosscut.site.audit.AuditEntry} says who did what, {@link
 * org.crosscut.site.audit.AuditLine} is its format on disk, and an {@link
 * org.crosscut.site.audit.AuditTrail} appends such lines to rotated files and reads them back.
 */
package org.crosscut.site.audit;
