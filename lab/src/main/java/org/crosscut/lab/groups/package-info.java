/**
 * Made-up payments for judging groups. A {@link org.crosscut.lab.groups.Society} has lawful groups
 * of every {@code Kind}, and over those some that move money in a {@code Scheme}. {@link
 * org.crosscut.lab.groups.Marks} compares what was found with both.
 */
package org.crosscut.lab.groups;
