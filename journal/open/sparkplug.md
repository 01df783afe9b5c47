# Limits of the Sparkplug publisher

| Limit | Why it stays |
| --- | --- |
| A paused publisher's values stay good until the broker sends its will, for up to 9 s with Mosquitto. | A paused process sends nothing, and a Sparkplug value has no expiry. The host must watch `Heartbeat`. |
| The host gets samples twice after each outage. | Data has QoS 0 and no acknowledgement, so the choice is between repetition and loss. |
| Without `--primary-host`, a long outage of the host is not filled. | Only `STATE` tells of it. The publisher warns at its start. |
| A sample that was live at a widened bound is not sent again when history tightens it. | It is no wrong answer: the host's value is within the `Bound` that came with it. History has the tighter one. |
| Of several samples with one timestamp, those at the limit of a missed range are not backfilled. | Only the first is ever live, and the subscription does not tell of the others. The host has one sample with that timestamp, as it would without an outage, and history has all. |
| The TCK, Tahu and Ignition were never run. | Not attempted. This is a gap in testing, and no known fault. |

One of three fault runs of an independent, model-made test lacked backfill. It left no script, and its cause is unknown. [Several causes](../bugs/sparkplug) of that symptom have been fixed since.
