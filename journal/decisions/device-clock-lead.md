# A device's clock that leads cluster time

## Problem

A source's timestamps agree with cluster time, and the device's wall clock is 90 s ahead of both. Either that clock is wrong
and the readings are punctual, or the twins and the gateway are behind and the readings are 90 s old. Up to a lead of 60 s
the device reported the larger age. Beyond it, it took its own clock to be wrong, and in the second case old readings looked fresh.

## Options

| Option | Assessment |
| --- | --- |
| Keep the limit, and alert on the disagreement | A wrong answer remains, and one time server can mislead shore and gateway together. |
| Always report the larger age | Chosen. Stale is true in both cases. As-of keeps advancing, so no stream freezes, and history is unaffected. |

## Cost

A device that starts with its clock over 60 s ahead, and whose source supplies right timestamps, has stale values until the
clock is repaired. Leads of up to 60 s did that before. `TwinsyncDeviceClockSkew` names the device. A step of a running
device's clock still changes nothing, because the timestamps are seen not to follow it
(`TestRightTimestampsStayFreshThroughWallClockSteps`).
