# Two model uploads cancelled each other

**Found by:** an independent test of the link.

**Symptom:** With an imported and a converted model on their way, neither was saved, and no list of the site was
trained.

**Cause:** The importer and the trainer proposed parts independently, and a site holds one partial upload.

**Fix:** The trainer proposes imports too, before it plans anything for the lists.

**Test:** `TestImportForNewBoundsIsSavedAndNoConversionCompetes`.

**Options and cost:** An import starts within 1 s instead of 0.5 s. Several partial uploads would have needed an expiry
and a new format.
