/**
 * A site's {@linkplain org.crosscut.base.Levels level}. {@link SiteLevel} keeps it in the log, and
 * writers ask it. {@link Raiser} raises it once all nodes can take more.
 */
@NullMarked
package org.crosscut.site.level;

import org.jspecify.annotations.NullMarked;
