# A stopped device lost the lines that it had taken from its pipe

**Found by:** a suspicion from a test of reloads, in which 2 of 255 lines were missing after SIGHUP and SIGTERM.
An independent test of the operator's tools reproduced it too.

**Symptom:** Eleven devices read one pipe in turn, and ten of them got SIGTERM. History lacked 8 of 1,274 lines, 13 of
1,399 with a SIGHUP before each stop, and 594 of 21,200 that were written in bursts. Every exit status was 0.

**Cause:** The source returned while the line reader's buffer held lines. A blocked read also took the next ones while
the device closed its spool.

**Fix:** The reader polls before it reads, so a stop leaves later bytes in the pipe. It finishes the current line byte by
byte, and the source writes all lines up to there. A record of several lines can still be divided between two processes.

**Test:** `TestStopWritesEachLineOrLeavesItInThePipe`. The three runs now lack none of 1,594, 1,683 and 37,600 lines.

**Cost:** A stop within a line waits for its end, until the writer is silent for 1 s and for 5 s at most. The line is then skipped.
