# Devices kept using a `min_delay` that had been refuted

An independent, model-made test of the core declared 550 ms on a link of 200 ms. A minute after the refutation, ages were still 0.21 s too
low. Its reproduction is `record-refuted-min-delay-keeps-ages-low`.

**Cause.** The gateway lowered its bound of cluster time, and the device took every lower bound for a delayed heartbeat.

**Fix.** A heartbeat's echo of the device's time limits its delay. If the bound of one connection falls by more, the gateway has withdrawn
it, and the device starts again from that heartbeat.

**Options.** Applying the limit across connections would discard a good bound whenever a restarted gateway begins with a wide one, and make
values stale.

**Test.** `TestTimelineFollowsAGatewayThatWithdrawsALowerBound`.

**Cost.** A wrong bound from a former connection still fades by only 1 ms a second. Timestamps return at 1 ms per heartbeat.
