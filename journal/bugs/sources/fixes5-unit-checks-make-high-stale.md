# The checks of units made `high` stale on a distant OPC UA server

**Found by:** an independent, model-made test of [those checks](opcua-unannounced-unit-change-is-good.md), which had introduced both bugs. The tags are simulated.

| Reproduction | Cause | Fix | Replies with a stale `high` tag |
| --- | --- | --- | --- |
| `fixes5-idle-units-saturate-server-link`: 600 idle tags, 150 ms and 1 Mbps away | The check beside each Publish request read every unit, which filled the link. | It reads those that changed in the last two rounds. | From 81 to 89%, to 1 and 4% |
| `fixes5-serial-unit-batches-make-high-stale`: 152 changing tags, 50 nodes per Read, 300 ms away | A check sent its Reads in sequence. | It sends four at once. | From 28 to 33%, to 1 and 3% |

**What is left.** Without the checks, no reply is stale. The scripts allow 2%, so each still fails in one run of two. Sending the periodic Read of all units concurrently too
gave 3 to 5% in the first case, so that Read probably delays a check on a full link. The checks stay, because they end wrong values, and these are flagged.

**Test.** `TestEarlyCheckReadsOnlyItemsThatHaveJustChanged`. Only the reproduction shows the second bug.
