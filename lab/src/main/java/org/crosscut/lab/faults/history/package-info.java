/**
 * What a fault test leaves behind. A {@code Plan} fixes the {@code Workload}, which gives each
 * batch's rows. {@code HistoryWriter} logs each {@code Call} and {@code Fault}, and {@code History}
 * reads them back, with the {@code NotedFaults} of real hosts.
 */
package org.crosscut.lab.faults.history;
