# A subscriber waited on each silent twin in turn

**Found by:** a fleet at full size, in which a cut-off zone blinded sites five times as long as a killed one.

**Symptom:** Subscriptions paused for up to 1.85 s on one machine, although a twin served again after 0.3 s.

**Cause:** After 300 ms of silence the client closed its stream, even to a healthy twin that was electing a leader. It came back only
after a timeout on every other node, including those that only forward.

**Fix:** A silent stream stays open until any node sends a message. Hosts precede the other nodes, and a node that has refused is asked again
meanwhile. [A silent zone](../../decisions/silent-zone.md) has the figures.

**Tests:** `TestSilentStreamResumesWhileTheNextNodeIsSilentToo`, `TestStreamTriesEveryHostBeforeANodeThatForwards` and
`TestRefusingNodeIsRepeatedBeforeEverySilentOneHasTimedOut`.
