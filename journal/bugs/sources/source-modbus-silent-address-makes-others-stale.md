# A silent Modbus address made the other values stale

**Found by:** a review of the journal and the documents.

**Symptom:** In virtual time, with 80 registers, a neighbour had no sample for 12 s.

**Cause:** The first request and later retries waited for the whole `timeout` and ended the session, although a response
after more than 1 s is skipped anyway.

**Fix:** The timeout follows the recent responses, with a minimum of 1 s, and the halving goes on for 0.8 s without a
pause. No neighbour then pauses for 2 s. After four unanswered requests in a row the whole `timeout`
applies, from which a busy serial gateway is learned.

**Test:** `TestSilentAddressMakesNoOtherChannelStale`. `TestGatewayThatWaitsForOneAddressServesTheOthers` passed before
too.

A first version left a lone address unread for 10 s after one short stall (`TestEveryChannelReturnsAtOnceAfterAShortStall`).

**Cost and limit:** with the link's delay, that first pause can still make `high` neighbours stale for a moment. A stall of over 1 s causes up to four reconnections, and a paused server is reported about 1 s later.
