# One dead connection stopped all notifications

**Found by:** an independent test of alarms and access control.

**Symptom:** After the leader's idle HTTPS connection to Alertmanager died without a reset, a critical raise notified
940 s late.

**Cause:** With HTTP/2, a timeout cancels only the stream, so every retry used the dead connection. A kept connection
also never presented a renewed client certificate.

**Fix:** Each request has its own connection.

**Other options:** HTTP/2 pings would leave the pooled connections of HTTP/1.1, each of which costs a timeout of 10 s,
and the old certificate.

**Test:** `TestEachRequestHasANewConnection`.

**Cost:** one TCP and TLS handshake per request. Changes are batched every 100 ms.
