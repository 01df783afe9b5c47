# A repair waited without end for a target that the leader could not reach

**Found by:** an independent, model-made test of storage. The reproduction is `storage-stuck-copy-blocks-repair`.

**Symptom:** A firewall blocked TCP between two twins. The site stayed at two replicas, and `status` said `copying`.

**Cause:** The controller cancelled a move only if its target was silent, and counted every copy toward `max_moves`.

**Fix:** An empty replica reports that no chunk has lately arrived. After 45 s of that, the copy goes to a twin on which it has not stalled, or
`status` names the obstacle. A twin of 0.5.0 never reports it, and so is never passed over.

The first attempt judged the paths between twins by their reports. It failed the reproduction, because reports also travel as datagrams. The second asked only
whether a transfer had begun, and was too slow: the firewall let one chunk through when the connection closed.

**Tests:** `TestStalledCopyTriesEachOtherTargetOnce` and `TestTargetThatTheLeaderDoesNotReachSaysThatItAwaitsItsCopy`.

**Cost:** None.
