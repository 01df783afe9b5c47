# Sparkplug kept publishing a device that had left its label selector

An independent, model-made test of the connectors gave a device another `owner`. The former owner's host kept getting all of its readings,
as historical ones. Its reproduction is `consumer-sparkplug-publishes-unselected-device`.

**Cause.** The search for samples without a live end dropped the selector's labels.

**Fix.** It applies the selector to the device's present labels, as the API does.

**Test.** `TestTailsFollowThePresentLabels`.
