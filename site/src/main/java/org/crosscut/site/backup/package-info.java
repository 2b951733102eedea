/**
 * Backups of a running site. A command leaves an {@link Order} in a voter's data folder, the
 * voter's {@link Stager} links a consistent state beside it, and {@link Backup} copies that, checks
 * it and restores it. So a backup takes the right to read that folder, and no token can fetch a
 * ledger.
 */
@NullMarked
package org.crosscut.site.backup;

import org.jspecify.annotations.NullMarked;
