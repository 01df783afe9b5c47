# One unavailable site ended the history of the others

**Found by.** An independent test of reads.

**Symptom.** `GetHistory` over two sites gave 503, with no token for the healthy site.

**Cause.** A page had no way to name an unavailable site. `ListAnnouncements` and the Go client did the same.

**Fix.** The page names the site in `unavailable_sites`, and its token leads to the next. The Go client returns a
`PartialError` after the other sites. The last token of such a read fails with `aborted`, so a program that ignores
`unavailable_sites` still gets an error.

**Tests.** `TestPagedReadsContinueAfterAnUnavailableSite`, `TestPagedReadsThatSkipASiteEndWithAnError`.

**Cost and limits.** `history --output` still writes no file for a partial result.
