# A digest of what an entry changes

## Problem

The [digest](output-verification.md) took 22% of `Apply` in [the fleet](../measurements/where-time-goes-fleet.md). I expected the hash
function to be the cost. It was not: XXH64 took 1 to 3% of `Apply`. The rest was encoding state and loading it again. Shares of `Apply`, in
[replays of real logs](../measurements/apply-cpu.md) of simulated turbines:

| Part | 600 turbines at 10 Hz | 24 turbines at 1 Hz | Why |
| --- | --- | --- | --- |
| The record of each device with a frame | 8.4% | 4.9% | A frame changes one lane. The record has three, the registration, and the ledger of every run. |
| The streams of each live lane | 3.7% | 5.9% | They were read after the entry, when the other lanes had evicted them. |
| One device per entry, in turn | 0.4% | 17% | A small site has 15 entries a second too, so it was audited 12 times as often as a large one. |
| All | 13% | 30% | |

The first and the third stay when lanes are decimated or shed, which is when a twin needs the CPU.

## Options

| Option | Result |
| --- | --- |
| CRC32C or AES instead of XXH64 | Not built. It could save 1 to 3%. |
| Keep the digest, and cache the encoding of the parts that did not change | Not built. The digest would then cover the cache, not the state. |
| Keep the digest, and encode faster | An empty map allocated to sort its keys: 1 to 3% of `Apply`, kept. A branchless encoding of the batch's samples gained nothing measurable. |
| Hash a lane once a second | Not built. A window read would show a wrong summary before a peer had compared it. |
| Hash what the entry changes, right after the change, and audit by time | Chosen: 9 to 11% of `Apply` on the large site, and 20 to 24% on the small one. It needs the capability `frame-digests`. |

A live frame's streams are hashed in place. Its lane's other state and ledger keep their snapshot encodings, so a new field there is
covered without a further change. Every other message, and every announcement, directive or health report, hashes the device's whole record.

## What is found, and when

| Difference | Before | Now |
| --- | --- | --- |
| In a frame's values, summaries, bounds, ledger, alarm events or history | In its entry | The same |
| In what a directive or a health report changes | At the device's next message | In its entry |
| In what a timer changes | At the device's next message | Within 10 s. A timer's writes and replies are in its entry. |
| Memory that changes in another lane or the registration of a device with frames | At the device's next message | At that lane's next frame, or within 10 s |
| Memory that changes in an idle device, a segment or an alarm | One device per entry: 20 s on the large site, 1.6 s on the small one | Within 10 s |

The last three rows can be slower than before. None of them was ever certain to be found before a read could see it.

## What failed

The first in-place hash multiplied in 64 bits and rotated. A test of all pairs of flipped bits found collisions at once: a flipped top bit
stays one bit through the product, and a flip in the next word cancels it. It now folds the 128-bit product.

`TestDigestShowsEachKindOfDifference` runs with both digests. `TestFrameDigestsCoverTheRecordAfterOtherMessages` and
`TestAuditReachesEveryDeviceOncePerPeriod` cover the new rules. `TestAlarmsChangeOnlyOnceNoTwinRunsTheFormerRelease` runs 0.5.0 beside this build, activates
every capability, and fails if a replica is outvoted.
