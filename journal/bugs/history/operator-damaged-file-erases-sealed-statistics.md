# A file that one twin briefly lacked erased sealed statistics

**Found by.** An independent, model-made test of the operator's tools. The review of the design found it too. The
reproduction is `operator-damaged-file-erases-sealed-statistics`.

**Symptom.** One twin gave 20,001 samples and a maximum of 1,008, and the others 20,101 and 3,000.

**Cause.** In the last quarter of `retention`, any unreadable frame cleared its window, including what was already
sealed.

**Fix.** A round waits for a file that a peer can supply, and the horizon waits for the round. Only lost or undecodable
frames are left out, and the window then keeps its sealed statistics.

**Tests.** `TestMissingFileOfFramesPostponesRollupsAndExpiry`, `TestLostFileOfFramesCostsNoSealedStatistics`.
