# After a restore, missing backups never fired an alert

An independent, model-made test of storage found it with simulated data. The age was NaN on every twin, which no comparison
matches. The reproduction is `storage-backup-alert-never-fires-after-restore`.

**Cause.** A twin has no age before its first backup.

**Fix.** `TwinsyncBackupMissing` fires after 36 hours in which no twin has one. A backup to a file that holds every site now
resets the age too.

**Options and limits.** Counting from a twin's first start would let each replaced twin reset the alert, which takes the lowest
age.

**Test.** A case in `deploy/prometheus/alerts_test.yml`.

**Cost.** A fleet that takes only partial backups to files gets the alert.
