# A source clock that was ahead was believed after a delay

An independent test of the connectors cut the path to a server for 2.5 s, whose source's clock was 2.5 s ahead. 26 or 27
samples were dated 1 to 2.5 s late.

**Cause.** Each change was compared with its response's time alone, and one that had waited for longer than the lead was
not in the future.

**Fix.** Each tag remembers its lead, until a timestamp is too early for it. Looking at the response's newest change
would miss a tag that changed only early in the cut. The worst error in the same case is now 46 ms.

**Test.** `TestSourceClockThatIsAheadIsNotBelievedAfterADelay`.

**Cost.** None is known.
