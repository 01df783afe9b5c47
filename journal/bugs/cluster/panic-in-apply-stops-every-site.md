# A panic in `Apply` ended every site on a node

An independent review of the state machine found it by reading. No entry that panics is known.

**Cause.** Nothing recovered in the apply job or in the twin's workers, so one entry could end all three nodes at each
start.

**Fix.** A worker's panic is passed to the caller of `Apply`. A panic in any job of a state machine stops that replica:
it leaves Raft, fails its reads, takes no snapshot, logs the stack and gives the reason in `status`. It keeps reporting,
because restarted peers wait for that.

**Options and limits.** Skipping the entry would continue from a partly applied state. Excluding the device that caused
it was not built.

**Test.** `TestPanicInApplyStopsOnlyThatReplica` and `TestPanicOfAWorkerReachesTheCallerOfApply`.

**Cost.** One deferred call for each task, not measured.
