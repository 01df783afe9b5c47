# After a deep fade, all streams stayed stale on a link that could carry them

**Found by:** an independent, model-made test of the link. The reproduction is `link-narrow-link-leaves-all-stale`.

**Symptom:** 90 devices on 18 kbps had `high` stale for 99% of the time and `normal` for 100%, and nothing was shed.

**Cause:** The gateway queues up to two packets of `high`, which took longer there than the frame interval. Each frame then met its
predecessor in the queue, and so could share no checksum. That made it about six times as large, which kept the queue full. The allocator plans with shared
checksums: it saw a demand of 3 kbps on a full link. The first guess, that lag shortens the interval, was wrong.

**Fix:** While checksums are shared, a lane of `high` is requested only once its last frame has left. The same site now has nothing stale or widened on
18 kbps, and `high` stale for 3% of the time on 14.

The allocator made the same mistake when it chose to send each row at once, which needs no request. 40 turbines on 20 kbps alternated between that and
long frames, and once all moved to the standby. That choice now counts a checksum per frame if rows are closer than the queue is long.

A first version also delayed frames that could not share a checksum anyway, as after a takeover. A site then left a stalled gateway 0.8 s later.

**Tests:** `TestP2SmallFramesStayFreshInADeepFade` and `TestNarrowLinkDoesNotAlternateWithFramesOfSingleRows`.

**Cost:** None was measured.
