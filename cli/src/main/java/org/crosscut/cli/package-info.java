/** The command line. */
package org.crosscut.cli;
