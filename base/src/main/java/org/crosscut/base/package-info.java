/**
 * What every module needs.
 *
 * <p>{@link org.crosscut.base.Parallel} loops over one machine's cores, with results that do not
 * depend on their number, and {@link org.crosscut.base.Indices} has the commonest loops. {@link
 * org.crosscut.base.Hoist} lets the JIT vectorize a loop. {@link org.crosscut.base.Background}
 * threads give way to clients, and an {@link org.crosscut.base.Aside} works beside its caller. A
 * {@link org.crosscut.base.Halt} ends all three.
 *
 * <p>{@link org.crosscut.base.Room} refuses work before it fills the heap.
 *
 * <p>{@link org.crosscut.base.HashOrder} and {@link org.crosscut.base.Counts} sort in linear time,
 * and {@link org.crosscut.base.Hashing} draws random numbers.
 *
 * <p>{@code Method} and {@code Weighting} say what a computation is asked, and {@code Progress} how
 * far it is. {@code Refusal}, {@code Aborted} and {@code Unavailable} are how work fails, and
 * {@code Thrown} brings that to another thread. {@code Troubles} is how a node says what an
 * operator must mend.
 */
package org.crosscut.base;
