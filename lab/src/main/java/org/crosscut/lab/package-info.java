/** Test data, the centralized run, verification, benchmarks and the fault test. */
package org.crosscut.lab;
