# A label selector that matched no stream succeeded

An independent, model-made test of the clients watched `*/*{model=V90}/gear_temp`, a channel that only another model has. The watch ran and
covered no stream. Its reproduction is `client-unmatched-label-selector-succeeds`.

**Cause.** The check for misspelled patterns dropped the labels, so the other model's channel matched.

**Fix.** The check across sites also takes each selector with its labels, even for one site. A selected device that has not registered may
still match.

**Test.** `TestSelectorIsRefusedIfOnlyOtherDevicesHaveItsChannel`.

**Cost.** One more request to the site's twins, if the answering twin has no replica of it. A site whose twins run 0.5.0 refuses nothing
more.
