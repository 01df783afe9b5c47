# A resumed watch over several sites accepted a second unit

An independent, model-made test of the connectors watched `*/*/power > 5000` in kW for a minute, and then connected a site in MW. The Python
watch called 6 MW false. Its reproduction is `consumer-python-watch-accepts-other-unit`.

**Cause.** The check across sites started empty with each request, and learned units only from events. Python renews its request about every
minute.

**Fix.** The check starts from the units in the request's cursors, so it covers plain HTTP too.

**Test.** `TestResumedWatchRefusesAnotherUnitOnAnotherSite`.
