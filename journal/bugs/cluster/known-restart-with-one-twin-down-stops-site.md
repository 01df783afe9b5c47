# Two running twins with intact disks served nothing

**Found by:** a test of the documented limits, on real processes.

**Symptom:** With one twin dead, an ordinary restart of another stopped the site.

**Cause:** A restarted replica cannot tell that its disk is old, so it waited for both peers.

**Fix:** A clean stop's last write names one other voter, and that node's count of this node's processes. Every later
process needs that voter's answer before it votes or acknowledges, and so raises the count. If the count has risen by
exactly one, and the voter's log has no later membership change, the disk holds every promise.

**Test:** `TestCleanRestartsNeedOnlyOnePeer`. The other tests of its file roll disks back, among them
`TestRandomFaultsWithCleanStops`.

**Options and cost:** Letting either peer confirm is wrong: the replica could commit with one, be rolled back, and
return to the other. After a crash no proof exists. The survivor sees the same whether the disk is current, or is a copy
from before a commit with the dead twin that it missed. The same holds if the witness has restarted, since its count is
in memory and its disk could be the old one. A stop costs one more sync.
