# An export gave a site with a space in its name another site's readings

An independent, model-made test of the connectors planned the sites `plant` and `plant 2`. An export had the readings of `plant` under both,
with status 0. Python could not read `Rødsand` (`consumer-python-history-fails-on-non-ascii-site`). Its reproduction is
`consumer-site-name-with-space-exports-other-site`.

**Cause.** The header `Twinsync-Site` carried names unescaped, and the twin split it at commas and spaces. Python encoded it as Latin-1.

**Fix.** Clients and forwarding twins percent-encode a name that has a comma or a space, and Python sends UTF-8. The twin splits only at
commas, and decodes a name unless a planned site has it as it stands.

**Test.** `TestEachSiteNameSelectsOnlyItsOwnHistory`, `TestHistoryOfSitesWithUnusualNames`.

**Cost.** A twin with 0.5.0 answers such a name with `not_found`. Other names are sent as before, so no capability is needed.
