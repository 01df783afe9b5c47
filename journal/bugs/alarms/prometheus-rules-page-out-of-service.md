# The Prometheus rules paged for turbines that were out of service

**Found by:** an independent, model-made test that followed the manual.

**Cause.** No metric said which devices are out of service. On a site of under 100, one that was switched off fired the critical
`TwinsyncHighStreamsStale`.

**Fix.** The four rules on a device's silence, and that one, leave such devices out. Rules on its spool, clock and lost rows still apply. With
a twin of 0.5.0, which lacks the metrics, all fire as before.

**Tests.** "a device that is out of service is switched off" in `alerts_test.yml`, and `TestOutOfServiceShowsInListsAndOverviews`.
