# A password went to an unverified server

A review of the documents' caveats found that the device sent its OPC UA password to whichever server answered first,
and its MQTT password without TLS. `server_certificate` was accepted and ignored with `mqtt://` and `security: none`.

**Cause.** The password, the transport and the trust in the server were configured independently.

**Fix.** With a password, the device pins no certificate on first use, and refuses `mqtt://`, `security: none`, and a
signing endpoint that asks for the password without encryption. `insecure_password` allows all of these. The Sparkplug
publisher has the same rule. A certificate without effect is an error. A certificate that is already pinned stays
trusted, so running devices keep their source. A pin made by `probe` was rejected as the way to set one up, because
`probe` would send the password to the same impostor.

**Tests.** `TestUnverifiedTransportTakesNoPasswordOrCertificate`, `TestPasswordGoesOnlyToAKnownOPCUAServer`, and
`TestBadSettingsAreRefused` for Sparkplug.

**Cost.** A configuration with a password on a plain connection is invalid until it has the new setting.
