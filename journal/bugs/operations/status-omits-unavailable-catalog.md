# `status` named no cause while only the catalog was stuck

**Found by:** an independent, model-made reading of the core.

**Cause.** `/readyz` fails without the catalog, but `status` printed only sites and twins. It fetched the catalog's error, and dropped it.

**Fix.** It prints that error.

**Test.** `TestRestoredSiteTakesTheRulesOfACurrentDirectoryWithoutTheCatalog`.
