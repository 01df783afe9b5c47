# A cut-off twin's site list made an export incomplete

An independent, model-made test of the clients cut one twin off and added a site to a token. An export of `*/*/x` lacked that site and
exited 0. Its reproduction is `client-isolated-twin-hides-granted-site`.

**Cause.** The Go client resolved wildcards by one twin's `ListSites`, which needs no quorum. It also dropped a failure of that call if a
literal pattern matched the wildcard.

**Fix.** For a wildcard, the client adds the sites that a majority of its twins list, and asks those twins first. A failed `ListSites` is an
error. A stream that a twin refuses tries another at its next attempt.

**Options.** A quorum for `ListSites` would make every site depend on the catalog. A revision in the reply would not help against twins with
0.5.0.

**Test.** `TestWildcardIncludesASiteThatAnIsolatedNodeDoesNotList`.

**Cost.** One more round trip before an export or a stream with a wildcard site, and 2 s if half of the twins are silent.
