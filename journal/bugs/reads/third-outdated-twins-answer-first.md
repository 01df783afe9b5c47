# An export omitted a site if the outdated twins answered first

An independent, model-made test of the last fixes cut most twins off, and granted a token a site. 12 of 40 exports with a wildcard lacked it
and exited 0, and with 0.5.0 all did. Its reproduction is `third-outdated-twins-answer-first`.

**Cause.** The client stopped at the lists of a majority, which need not include a twin of the catalog's quorum.

**Fix.** A read of history waits for every twin's list. A subscription asks again each second, so it still starts after a majority.

**Test.** `TestExportIncludesASiteThatOnlyTheLastNodeToAnswerLists`.

**Cost.** Such a read starts 2 s later while a twin is silent. If no current twin answers by then, the site is still omitted.
