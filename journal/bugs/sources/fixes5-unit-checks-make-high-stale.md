# The checks of units made `high` stale on a distant OPC UA server

**Found by:** an independent, model-made test of [those checks](opcua-unannounced-unit-change-is-good.md), which had introduced both bugs. The tags are simulated.

| Reproduction | Cause | Fix | Replies with a stale `high` tag |
| --- | --- | --- | --- |
| `fixes5-idle-units-saturate-server-link`: 600 idle tags, 150 ms and 1 Mbps away | The check beside each Publish request read every unit, which filled the link. | It reads those that changed in the last two rounds. | From 81 to 89%, to 1 and 4% |
| `fixes5-serial-unit-batches-make-high-stale`: 152 changing tags, 50 nodes per Read, 300 ms away | A check sent its Reads in sequence. | It sends four at once. | From 28 to 33%, to 1 and 3% |

That left up to 4%, so two more changes followed. The periodic Read of all units has 100 nodes instead of 500, whose response blocked that link for 0.4 s. And the check beside each
Publish request [starts at 350 ms](clients-unit-checks-leave-gaps-before-changes.md), where it also reads up to 32 idle `high` nodes. At 450 ms, a `high` tag that changed every 1.3 s was
stale in 16 of 150 replies without them, and in none of two runs with them. The scripts' tags were then stale in 0 and 0, and in 0 and 1 of 150 replies.
[Two cases remain](../../open/sources.md#the-round-trip-of-a-check).

**Test.** `TestEarlyCheckReadsOnlyItemsThatHaveJustChanged`, `TestCheckSendsTheReadsOfItsUnitsAtOnce`, `TestPeriodicReadOfUnitsHasSmallResponses`,
`TestEarlyCheckReadsAnIdleItemOfHighPriorityOnlyOnADistantServer`.
