# Without a downlink, spooled readings read as a certain `no_data`

An independent, model-made test of the core read a `normal` channel during a lost downlink, while `high` was fresh. Its gap was `no_data`,
and later had 149 samples. Its reproduction is `record-lost-downlink-reads-as-no-data`.

**Cause.** A trailing lane was pending only while its own value was fresh.

**Fix.** A stale channel reads like one of a shed lane while its lane has sent nothing since the newest segment of `high`, and that segment
has one frame and a fresh value. That is the state of one-way frames. The rule applies when history is read, so it changes no stored state.

**Options.** Checkpoints come once per spool file, too seldom to end the label of a dead channel. The pending rows of `high` miss a device
whose every row fits the one-way frames.

**Test.** `TestRowsOfALaneThatTrailsOneWayFramesArePending`.

**Cost.** After a start, a channel that is no longer sampled reads `pending` until the second frame of `high`.
