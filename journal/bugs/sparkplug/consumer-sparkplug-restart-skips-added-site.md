# A restarted Sparkplug publisher skipped the downtime of an added site

An independent, model-made test of the connectors added a site while the publisher was down. The host got only its samples after the
restart. Its reproduction is `consumer-sparkplug-restart-skips-added-site`.

**Cause.** The first start was recorded per site, and a site without a file counted from the present run.

**Fix.** Each file lists all sites that the publisher has seen. One in no list counts from the first start, and one whose file was deleted
still skips the downtime.

**Test.** `TestOnlyASiteThatNoRunHasSeenIsBackfilledFromTheFirstStart`.

**Cost.** The files gain a field, which 0.5.0 ignores. With only files of 0.5.0, an added site is still skipped.
