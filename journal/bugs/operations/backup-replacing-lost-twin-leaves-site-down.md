# Replacing a lost twin in the topology did not bring the site back

An independent, model-made test of the fixes of restores followed the advice of `status`, and reloaded two survivors with a plan that
replaced the third twin. They waited for the new machine. The confirmation of installed revisions had introduced this. Its reproduction is
`backup-replacing-lost-twin-leaves-site-down`.

**Cause.** The majority was counted over both topologies, where two of four are none.

**Fix.** A majority of the running topology confirms too. A conflict from any twin still refuses.

**Test.** `TestTwoTwinsConfirmARevisionThatReplacesTheThird`.

**Limit.** The two twins now take the revision, but if both have crashed they still wait until the replacement runs, and say so. See
[the decision](../../decisions/restart-witnesses.md).
