# Training took calm rows for expensive ones

**Found by:** CI, as an intermittent failure of `TestSelectionPrefersExpensiveRowsAndSkipsWidenedOnes` (3 of 7 runs).

**Cause:** The most expensive span lasted from 7,078 to 7,677 s, and the storm began at 7,200 s. The expensive half of the
selection started with the window from 7,000 s, which barely overlaps that span. The random half then decided the test. It
passed 15 of 15 runs at 27bcaae; which later change moved the spans or their order was not traced.

**Fix:** The expensive half takes only windows that lie mostly within a span. The test is unchanged.
