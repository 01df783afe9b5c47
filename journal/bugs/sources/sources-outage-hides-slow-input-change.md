# A result kept a slow input's former value through an outage of MQTT

**Found by:** a model's reading of [an earlier fix](fixes-restored-input-hides-skipped-change.md), and then on real processes with simulated data
(`sources-outage-hides-queued-change`, `sources-broker-restart-hides-lost-change`).

**Symptom:** A limit with an interval of 10 minutes changed while the device had no connection. `power - limit` stayed fresh and held with the old limit, also after a restart.

**Cause:** A skipped message ended only an input that a start had restored, and a message that nobody had queued ended none.

**Fix:** A skipped sample with another value ends any input. The persistent connection also has a copy of each live message, so its messages count only until the channel's
first live sample of the session. An outage without a queue suspends the input until a retained message repeats it. `mqtt-origins.json` keeps both facts.

**Test:** `TestSkippedSampleWithAnotherValueEndsAnInputUntilItsNextSample`, `TestInputWithALostSampleCountsOnceItIsRepeated`, `TestCopyOfALiveMessageIsNoSkippedSample`,
`TestOutageLosesTheSamplesThatNoBrokerQueues`, `TestSinkLearnsOfAnOutageForWhichTheBrokerHasQueuedNothing`, `TestRestartRepeatsTheSkippedSamplesThatNoSampleHasFollowed`.

**Cost:** After an outage without a queue, results are `no_data` until the next sample of an unretained input, even if it has not changed. A change that leaves the device no
evidence [remains](../../open/sources.md#a-change-that-no-broker-has-kept).
