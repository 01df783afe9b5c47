# A controller that skipped a scan before it stopped stayed fresh

An independent test of the connectors let a simulated controller skip one scan, deliver three more and stop. 25 s later
its values were fresh, with about 240 invented samples.

**Cause.** Whether a tag is restamped was derived from its current run of regular intervals, which one irregular
interval ends. A failing source is irregular.

**Fix.** The classification is a state of its own, which irregularity and silence do not end. It ends when the value
changes after a rest in which other tags had timestamps. On a source that restamps most tags, the others are not held
beyond its last scan either.

**Test.** `TestRestampedTagsStayStaleAfterASkippedScan`.

**Cost.** A setpoint that a client rewrote regularly, and then no longer, is stale until it changes.
