# A subscription's value moved backward after a changed channel list

**Found by.** An independent test of the read paths.

**Symptom.** The handler received 60, and `GetValue` then returned the older 50 as fresh.

**Cause.** One message held the old list's last rows and the new list. The client copied the held samples to the new
list before it applied those rows.

**Fix.** A new list inherits just before its own first row, or at the end of the message. The Sparkplug publisher takes
its births from the same held values.

**Test.** `TestP4HeldValueIncludesTheLastRowOfAReplacedChannelList`. It failed before the fix. The reproduction on real
processes and its control give the right result.

**Cost.** None.
