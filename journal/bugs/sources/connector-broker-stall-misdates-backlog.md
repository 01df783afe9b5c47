# A broker's backlog got the time of the reconnection

An independent test of the connectors stopped Mosquitto for 8 s. About 59 samples of a channel were then dated 2 to 7.9
s after their publication.

**Cause.** A broker answers a new connection, or a ping, while it is still reading what its publishers sent during the
stall. The new connection also knew nothing of the stall.

**Fix.** After more than a second without a response, messages count as delayed since its start for half as long again,
at most 2.5 s. A session that ends with a timeout passes that on to the next. MQTT has no signal for the end of a
backlog, so this assumes that the broker catches up in that time. The first version waited for the whole length of the
stall, up to 5 s, and left too few samples between two stalls.

**Test.** `TestDelayIncludesTheBacklogOfAStall`.

**Cost.** Up to 2.5 s more of messages without a timestamp are skipped after a stall.
