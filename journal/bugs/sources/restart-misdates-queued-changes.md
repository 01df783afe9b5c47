# A restart misdated the changes that an OPC UA server had queued

**Found by:** an independent, model-made test of the connectors, with simulated data: `clients-restart-dates-backlog-by-wrong-clock` and
`clients-restart-disputes-whole-second-source`. 0.5.0 has both.

**Symptom.** With a controller's clock 12 s behind and `timestamps: server`, each restart stored about 11 good readings 12 s early. With a controller that stamps whole
seconds, a counter fell in history at each restart.

**Cause.** A new process had no previous value, and knew only that the queue is under a minute old. So no queued timestamp counted as old or as repeated.

**Fix.** The channel's newest sample says where the queue begins (`opcua_first_time.go`). After clean restarts, the first case had no reading missing, doubled or over 0.16 s late.

**Cost.** After a clean restart, a change with a true whole second that an earlier sample has passed moves behind that sample, marked `timeEstimated`.

**What remains.**

- After a crash, node-opcua sends the unacknowledged changes again without their first time of publication. If the timestamps do not date them either, no time
  matches their stored copies. In three crashes with the slow clock, 11 readings were stored twice, up to 1.6 s late, and [later after a longer downtime](../../open/sources.md#a-slow-clocks-queue-after-a-crash). With whole seconds, I tried the rule of a
  clean restart, which only moved the copies behind newer readings. Matching by value alone would drop a real return to a recent value.
- The second script still finds right samples disputed, 5 to 12 against 6 to 8 before. In its histories they follow the restart: a change that is stamped 18.0 s arrives at 18.3 s, before
  the new session has learned that lateness. A source with true whole seconds sends the same, and there the held samples are wrong. So the dispute stays.

**Test.** `TestQueueOfAnEarlierProcessGetsTheServersTimeIfTheSourcesClockIsBehind`, `TestChangeWithAWholeSecondFollowsTheSamplesOfAnEarlierProcess`, and the expected failure
`TestRepeatWithAWholeSecondIsSkippedAfterACrash`.
