/**
 * The command line: one class for each command, registered in {@link org.crosscut.cli.Main}.
 *
 * <p>Classes named {@code ...Flags} hold options that several commands share, and what is done with
 * them. Results go to standard output; progress, notes and errors go to standard error, through
 * {@code Terminal}.
 */
package org.crosscut.cli;
