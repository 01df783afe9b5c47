# The exports of two tokens blocked a third token's

**Found by:** an independent test of [the fix for one token](read-exports-starve-other-token.md).

**Symptom:** With five long exports of one token and one of another, a third token's export waited until one of them had
finished a device.

**Cause:** A limit per token leaves a slot to only one other token.

**Fix:** After each message, a stream yields its slot if its token holds several and a token without any waits. Unlike a
time slice, that costs no decode while the tokens' shares stay the same.

**Test:** `TestHistoryStreamYieldsItsTokensSecondSlotToATokenWithoutOne`.
