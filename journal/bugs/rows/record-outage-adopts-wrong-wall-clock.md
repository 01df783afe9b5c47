# In an outage, `Write` drifted to a wall clock that it had refuted

An independent, model-made test of the core cut the link of a device whose wall clock was 250 ms ahead. After 200 s its timestamps drifted
to that clock, unmarked. An hour's outage would admit 3.6 s. Its reproduction is `record-outage-adopts-wrong-wall-clock`.

**Cause.** The gateway widens its interval of cluster time by the drift bound while nothing arrives, and the device followed any wall clock
inside the interval.

**Fix.** The device does not steer while the interval is wider than the narrowest of its era, and contains its time. Such an interval has no
news.

**Test.** `TestOutageDoesNotAdmitARefutedWallClock`.

**Cost.** A device that starts during the outage has seen no narrow interval, and still adopts a wall clock inside the wide one. It cannot
tell that interval from a first measurement with a long round trip, where the wall clock is the better guess.
