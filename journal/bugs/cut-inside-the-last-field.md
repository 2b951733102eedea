# A file that was cut inside its last field was saved (I3)

**Found by** a tester of input files. With the id last, the cut row got a shorter id, and the whole file then added that payment again.

**Cause.** A last line with no line end was doubted only if it lacked fields, or if the amount came last among over 30 with equal decimals.

**Fix.** `LastField` watches whatever used column comes last. With no line end, it refuses an id, date or version that is shorter than one above it, a word that
is only the start of one above it, and an amount with fewer decimals or digits than a fixed form gives. A cut that leaves a value like all the others still cannot be seen, except in a part
whose fellows end their lines.

**Not taken.** Refusing every file with no last line end: many editors save so.

**Cost.** A whole file with no last line end may be refused until the line is ended. **Test.** `PartsTest` puts each column last, and cuts it at every byte.
