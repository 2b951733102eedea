/** What a bank remembers of ring candidates: its {@link org.crosscut.bank.rings.RingMemory}. */
package org.crosscut.bank.rings;
