# A slowdown raised a stale limit for good

An independent test of the connectors slowed a server from 10 Hz to one timestamp in 5 s for 45 s. Long afterwards, and
after a restart, a `high` value of 4.2 s was not stale, and a condition on it was definite.

**Cause.** The interval was only ever raised, and was restored at each start.

**Fix.** Each subscription derives the interval every second from the channel list, the server's grant and the tag's
current period. A learned period raises a `high` channel to 1 s at most, which keeps its limit of 2 s, and a warning
names the setting for a longer one. A period counts as changed when it differs by a quarter.

**Test.** `TestRaisedIntervalReturnsAndSparesTheLimitOfHigh`.

**Cost.** The return restarts the device's session, as the raise does. A `high` tag that is restamped less often than
every 2 s needs its `interval` in the channel list.
