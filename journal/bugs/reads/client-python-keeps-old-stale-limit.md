# An unpacked subscription kept a value fresh after its limit was shortened

An independent, model-made test of the clients rolled a `low` channel with an interval of 10 minutes out as `high`. Python called the value
fresh at an age of 17 s. Its reproduction is `client-python-keeps-old-stale-limit`.

**Cause.** Only a packed subscriber gets the new layout. An unpacked one learns a limit only with a value.

**Fix.** The twin names the stream in `expiredStreams` if the new list shortens its limit, which every existing client obeys.

**Options.** Sending the value again would repeat a sample, and a snapshot would skip some. A new field would leave existing clients wrong.

**Test.** `TestUnpackedValueExpiresWhenItsLimitIsShortened`.

**Cost.** For a released client, the value is stale until its next sample. [A further field](client-python-flags-fresh-value-after-shorter-interval.md) ends that for others.
