/** The constants of the default method, in one record. */
package org.crosscut.spectral.tuning;
