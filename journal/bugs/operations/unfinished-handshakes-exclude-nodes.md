# Unfinished handshakes excluded gateways, peers and devices

**Found by:** a review of the documents' caveats (D21), and then reproduced on sockets.

**Symptom:** After 1,024 ClientHellos without a credential, a twin answered no gateway for 15 s. As many idle TCP
connections closed the peer port, and 16,384 the gateway's. One device's credential could also hold all of the latter.

**Cause:** Each listener had one pool of slots, and refused the newest connection when it was full.

**Fix:** The three listeners and the API share `anonymous.Connections`, which closes the oldest unauthenticated
connection of the address that has the most. A gateway accepts 64 connections per device.

**Test:** `TestUnfinishedHandshakesDoNotExcludeAGateway`, `TestUnfinishedHandshakesDoNotExcludeAPeer`,
`TestUnfinishedHandshakesDoNotExcludeADevice`, `TestOneCredentialDoesNotExcludeOtherDevices` and
`TestOldestConnectionOfTheBusiestHostIsClosed`.

**Options and cost:** Closing the oldest of all, as the API did, lets one host that keeps dialing end a handshake on a
slow link. A sender that forges 1,024 UDP source addresses within one handshake's duration still can; that is a flood.
