# A broker's stall selected MQTT 3.1.1

An independent test of the connectors stopped Mosquitto for 6.5 s while the device connected. The session used 3.1.1,
which hides the retain flag, so a bridged value of 31 to 52 s was fresh.

**Cause.** Any failure of the handshake selected the next version.

**Fix.** A timeout ends the attempt, for the Sparkplug publisher too. A closed connection still selects 3.1.1, because a
broker may refuse version 5 that way.

**Test.** `TestTimeoutSelectsNoOlderVersion`.

**Cost.** A broker that neither answers nor closes on version 5, against the specification, cannot be used.
