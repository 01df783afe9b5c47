# A reload with a bad credential ended the device

**Found by:** an independent test of the operator's tools.

**Symptom:** With a truncated `credential.pem`, or a gateway's, SIGHUP made the device exit. It spooled nothing until the
file was repaired.

**Cause:** A setup held only the credential's path. The reload did not check the file, and the return to the previous setup
read it again. So did the restart after an automatic change of a channel's type.

**Fix:** Each setup loads its credential once, through `Config.LoadCredential`.

**Test:** `TestBadCredentialFileDoesNotEndARunningNode`.
