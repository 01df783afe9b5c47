# Design journal

Why twinsync is as it is: the problems, the options with their numbers, and what failed. An entry describes the code of
its time, and [the manual](../README.md#documentation) describes today's. `.ci/index-journal` writes this page.

## Decisions

- [Accounts and the audit log](decisions/accounts.md)
- [Checking alarms and gaps against the truth](decisions/alarm-checker.md)
- [Commands on many alarms, and devices out of service](decisions/alarm-floods.md)
- [Chatter, restores and reads of the alarm journal](decisions/alarm-journal.md)
- [Notifying of every raise](decisions/alarm-notification.md)
- [Alarms in the order of positions](decisions/alarm-order.md)
- [Alarms](decisions/alarms.md)
- [Backlogs that made other lanes stale](decisions/allocator-backlogs.md)
- [A memory budget for the API](decisions/api-memory.md)
- [Reads of many values, point reads and forwarding](decisions/api-reads.md)
- [As-of times across a restore that sets cluster time back](decisions/as-of-floor.md)
- [Several links per site](decisions/backup-links.md)
- [Calendar windows and their pages](decisions/calendar-windows.md)
- [Capabilities and their activation](decisions/capabilities.md)
- [Suggesting bounds, and the cost of a channel](decisions/choosing-bounds.md)
- [When a closed spool proves that no row is missing](decisions/closed-spool.md)
- [Cluster time](decisions/cluster-time.md)
- [Look-ahead without a model](decisions/codec-cold-look-ahead.md)
- [Entropy coding and framing](decisions/codec-entropy-coding.md)
- [The predictor](decisions/codec-predictor.md)
- [Letting the other lanes depend on `high`](decisions/codec-reference.md)
- [Sensors that are coarser than their bounds](decisions/codec-sensor-steps.md)
- [Choosing between the model and the adaptive predictor](decisions/codec-switching.md)
- [Timestamps per channel](decisions/codec-timestamps.md)
- [The trained predictor](decisions/codec-trained-model.md)
- [`probe URL` proposes, and the device only executes](decisions/commissioning.md)
- [Held flags for a third of the bytes](decisions/compact-marks.md)
- [Computed channels run on the device](decisions/computed-channels.md)
- [The unit of a threshold](decisions/condition-units.md)
- [Why simulated devices wrote a second late](decisions/cost-trial-cpu.md)
- [Irregular steps of counters](decisions/counter-steps.md)
- [A crash while another twin is down](decisions/crash-during-maintenance.md)
- [Figures that equal their data](decisions/dashboard-figures.md)
- [One state of a site for all views](decisions/dashboard-site-state.md)
- [The dashboard's structure, and rows that never move](decisions/dashboard-structure.md)
- [The dashboard's trend, and what long ranges hid](decisions/dashboard-trend.md)
- [How the dashboard reads the twins](decisions/dashboard.md)
- [Surviving on 64 kbps](decisions/decimated-forecasts.md)
- [A faster decoder for the same format](decisions/decoder-speed.md)
- [One plan file instead of administrative commands](decisions/deployment-plan.md)
- [A device's clock that leads cluster time](decisions/device-clock-lead.md)
- [Timestamps and ages on the device](decisions/device-clock.md)
- [Keeping or abandoning live segments in an outage](decisions/device-outage.md)
- [A new channel list without a restart](decisions/device-reconfiguration.md)
- [What the spool records as saved](decisions/device-spool.md)
- [Corrupt and slow disks](decisions/disk-faults.md)
- [Epochs and the refill from spools](decisions/epochs.md)
- [Expired channel lists](decisions/expired-channel-lists.md)
- [Expiry waits for rollups](decisions/expiry-waits-for-rollups.md)
- [A returning twin takes its peers' state](decisions/fast-forward.md)
- [Field sources: what silence means, and whose clock counts](decisions/field-sources.md)
- [Answers for many sites](decisions/fleet-answers.md)
- [Fleet health within 1 kbps](decisions/fleet-health.md)
- [The fleet's load on a twin](decisions/fleet-load.md)
- [The fleet's first screen](decisions/fleet-view.md)
- [Running a fleet](decisions/fleet.md)
- [A digest of what an entry changes](decisions/frame-digests.md)
- [Leaving a gateway that is cut off](decisions/gateway-choice.md)
- [Leaving a gateway that is half dead](decisions/gateway-progress.md)
- [A takeover in a fade](decisions/gateway-takeover.md)
- [Held values are flagged, and disputed instead of retracted](decisions/held-and-disputed.md)
- [`high`'s lag on a fast link](decisions/high-lag.md)
- [History layout: frames, checkpoints and what a snapshot holds](decisions/history-layout.md)
- [A column `id` is decided by its values](decisions/id-columns.md)
- [Idle sites](decisions/idle-sites.md)
- [One reader, and what to do with text that has two readings](decisions/input-reader.md)
- [A twin has an installed revision confirmed](decisions/installed-revisions.md)
- [Isolation between sites](decisions/isolation.md)
- [JSON has a declared mapping](decisions/json-mapping.md)
- [Frames that are too large for the link](decisions/late-frames.md)
- [Corruption that no value shows](decisions/latent-divergence.md)
- [Leader failover](decisions/leader-failover.md)
- [Library and protocol assumptions](decisions/library-assumptions.md)
- [Finding the capacity of the link, and of shore](decisions/link-capacity.md)
- [Directives apart from acknowledgements](decisions/link-downlink.md)
- [Link format: what to number, and what a frame's header may cost](decisions/link-format.md)
- [Path MTU, and NAT rebinding](decisions/link-mtu.md)
- [Bytes that bought nothing](decisions/link-overhead.md)
- [Repair: retransmission, copies or parity](decisions/link-repair.md)
- [Reads across zones, and without a quorum](decisions/local-reads.md)
- [Keeping `high` current without a downlink](decisions/lost-downlink.md)
- [A sealed file that no twin has](decisions/lost-files.md)
- [Many devices that diverge at once](decisions/mass-divergence.md)
- [Saving and delivering a trained model](decisions/model-delivery.md)
- [The size of a model](decisions/model-size.md)
- [Training without an operator](decisions/model-training.md)
- [A model that follows the weather](decisions/model-weather.md)
- [MQTT: a persistent session for timestamps, and a clean one for the rest](decisions/mqtt-sessions.md)
- [Impairing the paths between any two nodes](decisions/network-emulation.md)
- [An OPC UA subscription outlives the connection and the process](decisions/opcua-session-recovery.md)
- [OPC UA values wait for a Read of their unit and definition](decisions/opcua-value-checks.md)
- [Verifying each entry with a peer](decisions/output-verification.md)
- [The allocator: when to widen](decisions/overload-allocator.md): **superseded** by [One feasibility test for every overload step](decisions/overload-feasibility.md).
- [Estimating what unsent rows would cost](decisions/overload-cost-estimate.md)
- [One feasibility test for every overload step](decisions/overload-feasibility.md)
- [Late encoding](decisions/overload-late-encoding.md)
- [The gap to real processes, the cliff, and oscillation](decisions/overload-stability.md)
- [Paths between twins](decisions/peer-paths.md)
- [Decimation on shore: flags, watched conditions and pending history](decisions/pending-history.md): **superseded** by [Positions](decisions/row-positions.md).
- [The controller that places replicas](decisions/placement.md)
- [What a PromQL sample means](decisions/prometheus-api.md)
- [What became of the third release's exceptions to its promises](decisions/promise-exceptions.md)
- [No query ends a twin](decisions/query-isolation.md)
- [The read barrier](decisions/read-barrier.md)
- [What /readyz permits](decisions/readiness.md)
- [Why real processes missed the link rates of virtual time](decisions/real-process-rates.md)
- [Recovering the record after a storm](decisions/record-recovery.md)
- [Three answers that are refused instead of wrong](decisions/refused-answers.md)
- [Streams that leave](decisions/removed-streams.md)
- [Several readings with one timestamp](decisions/repeated-timestamps.md)
- [Recovery of a replica whose disk may be old](decisions/replica-recovery.md)
- [Log, snapshots and transfer](decisions/replica-storage.md)
- [Who vouches for a restarted replica while a site moves](decisions/restart-witnesses.md)
- [Signed revisions, the catalog and rollouts](decisions/revisions.md)
- [Requesting `high` in the order of handles](decisions/round-robin-requests.md)
- [Positions: counting the rows that shore lacks](decisions/row-positions.md): **superseded** by [Gaps from what the device states](decisions/stated-gaps.md).
- [Each reading has one revision of its rule](decisions/rule-revisions.md)
- [Typos, reloads and alerts](decisions/safe-changes.md)
- [The scan assembler](decisions/scan-assembler.md): **superseded** by [held values are flagged](decisions/held-and-disputed.md), for the rules of holding and correction.
- [Sealed history: files per partition, and recovery by difference](decisions/sealed-history.md)
- [Sealed rollups: 25 years of statistics, outside the store](decisions/sealed-rollups.md)
- [Checksums and lengths shared by a block](decisions/shared-checksums.md)
- [The order of shedding announcements](decisions/shedding-order.md)
- [Degrading by priority when shore is short of CPU](decisions/shore-overload.md)
- [A silent zone](decisions/silent-zone.md)
- [The seeded simulation](decisions/simulation.md)
- [One configuration in each site's log](decisions/site-config.md)
- [The parts of a site's state machine](decisions/site-parts.md)
- [A predictor for slow lanes](decisions/slow-predictor.md)
- [The cost of a slow stream](decisions/slow-streams.md)
- [Backfill for Sparkplug hosts](decisions/sparkplug-backfill.md)
- [The Sparkplug B publisher](decisions/sparkplug-publisher.md)
- [Copies on a sparse link](decisions/sparse-copies.md)
- [What the spool knows after a disk fault](decisions/spool-durability.md)
- [What the spool knows about rows that it lacks](decisions/spool-extents.md)
- [A raised delay on a full link](decisions/standing-queue.md)
- [Gaps from what the device states](decisions/stated-gaps.md)
- [Subscriptions: fan-out, resumption and ageing](decisions/subscriptions.md)
- [Lowering the survival link rate](decisions/survival-rate.md)
- [Where a time resolution lives](decisions/time-resolution.md)
- [The apply path](decisions/twin-apply.md)
- [Widening few lanes far](decisions/widening-order.md)
- [Means, completeness and gaps](decisions/window-means.md)
- [Window rollups under backfill](decisions/window-rollups.md)
- [The simulated farm and trace replay](decisions/workloads.md)

## Measurements

- [Apply outside the decoder, and point reads](measurements/apply-cpu.md)
- [The audit of the fifth release](measurements/audit-fifth-release.md)
- [The promises that the audit checks](measurements/audit-promises.md)
- [Independent audit](measurements/audit.md)
- [Backfill at full size](measurements/backfill.md)
- [The baseline](measurements/baseline.md)
- [The demo on two cores](measurements/batch-rows.md)
- [Checking every value at full size](measurements/bench-harness.md)
- [Every feature, on a small and a large input](measurements/breadth.md)
- [Compression against CPU and memory](measurements/codec-cpu.md)
- [How far the payload is from its floor](measurements/codec-entropy-floor.md)
- [What the fixes cost](measurements/cost-of-fixes.md)
- [What runs, held flags and compared outputs cost the link](measurements/cost-of-runs-and-flags.md)
- [Link rates when readings arrive on change](measurements/delivery-on-change.md)
- [The demo's CPU on two cores](measurements/demo-cpu.md)
- [The cost of 600 devices on one machine](measurements/device-runtime.md)
- [The figures of 0.5.1](measurements/fifth-release-figures.md)
- [Figures of the first release](measurements/first-release-figures.md)
- [The first runs of a whole fleet](measurements/fleet-baseline.md)
- [The fleet on separate machines](measurements/fleet-machines.md)
- [The runs behind the sizing tables](measurements/fleet-runs.md)
- [One hour of the fleet with faults](measurements/fleet-soak.md)
- [Stalls of a node with ten sites](measurements/fleet-stalls.md)
- [Link rates of the release after 23608a3](measurements/fourth-release-figures.md)
- [The gateway on a machine that is short of CPU](measurements/gateway-runtime.md)
- [Half-dead parts at 600 turbines](measurements/half-dead-parts.md)
- [Following the manual as a new user](measurements/manual-walkthrough.md)
- [Measuring the minimum link rate](measurements/min-link-search.md)
- [The cost of a point read](measurements/point-reads.md)
- [Latency of point reads, condition events and history](measurements/read-latency.md)
- [The runs behind the second release's figures](measurements/second-release-figures.md)
- [A twin's CPU, term by term](measurements/shore-cpu.md)
- [The Sparkplug B baseline on the wire](measurements/sparkplug-baseline.md)
- [Link rates of the third release](measurements/third-release-figures.md)
- [Where the link's bytes go on change](measurements/where-bytes-go-on-change.md)
- [Where a fleet's time goes](measurements/where-time-goes-fleet.md)
- [Where a fleet's time goes when shore is at its limit](measurements/where-time-goes-overload.md)
- [Where the time goes in a storm](measurements/where-time-goes-storm.md)

## Open points

- [Alarms: what stays open, and what is no bug](open/alarms.md)
- [Gaps in the project's own checks](open/checks.md)
- [Reports about clients and queries that led to no change of code](open/clients.md)
- [Open points of the cluster and the link](open/cluster.md)
- [Open points of the link and the allocator](open/link.md)
- [Rows: what cannot be known, and what is still open](open/rows.md)
- [Open questions of the sources](open/sources.md)
- [Limits of the Sparkplug publisher](open/sparkplug.md)

## Records

- [The work that CI refused](refused-work.md)
- [Changes to fault tests and the checker](test-changes.md)

## Bugs

### Alarms

- [Absent devices raised the `link` alarm when they returned](bugs/alarms/alarm-absent-devices-raise-link-alarm-on-return.md)
- [A restart of Alertmanager dropped an earlier raise](bugs/alarms/alarm-alertmanager-restart-drops-earlier-raise.md)
- [Chatter in backfill absorbed later raises](bugs/alarms/alarm-backfilled-chatter-hides-later-raises.md)
- [Chatter absorbed a raise after a quiet minute](bugs/alarms/alarm-chatter-hides-raise-after-quiet-minute.md)
- [A raise that was dated back before its silencing needed no acknowledgement](bugs/alarms/alarm-corrected-raise-before-silencing-needs-no-acknowledgement.md)
- [One dead connection stopped all notifications](bugs/alarms/alarm-dead-https-connection-stops-notifications.md)
- [A raise between decimated samples had the value of the earlier one](bugs/alarms/alarm-decimated-delayed-raise-has-wrong-value.md)
- [Of several raises, only the last reached Alertmanager](bugs/alarms/alarm-earlier-raises-never-notify.md)
- [A reading in transit reversed an edit](bugs/alarms/alarm-edit-after-restart-repeats-raise.md)
- [A rule's edit applied to earlier readings](bugs/alarms/alarm-edit-applies-to-earlier-readings.md)
- [An edit early in an outage hid an earlier excursion](bugs/alarms/alarm-edit-early-in-outage-misses-excursion.md)
- [A timestamp that was ahead moved readings past a rule's edit](bugs/alarms/alarm-edit-meets-clock-ahead.md)
- [An edit covered the earlier readings of a delayed channel](bugs/alarms/alarm-edit-misses-excursion-of-delayed-channel.md)
- [An edit of a rule without readings repeated its raise](bugs/alarms/alarm-edit-of-new-rule-repeats-raise.md)
- [An edit that started a delay covered earlier readings](bugs/alarms/alarm-edited-delay-covers-earlier-readings.md)
- [An edited rule ignored the live value](bugs/alarms/alarm-edited-rule-ignores-live-value.md)
- [An empty scope granted every site](bugs/alarms/alarm-empty-scope-grants-all-sites.md)
- [An ended alarm's alert fired after a failover](bugs/alarms/alarm-ended-alert-fires-after-failover.md)
- [A narrowed rule repeated an acknowledged raise](bugs/alarms/alarm-excluded-stream-repeats-acknowledged-raise.md)
- [The first backfill of a stream was ignored if its clock was behind](bugs/alarms/alarm-first-backfill-with-clock-behind-merges-excursions.md)
- [An alarm gave a rounded integer with the bound 0](bugs/alarms/alarm-integer-value-is-rounded.md)
- [Jobs' guards displaced those of a planned rule](bugs/alarms/alarm-job-guards-displace-planned-rule.md)
- [A large guard command was always unavailable](bugs/alarms/alarm-large-guard-command-is-always-unavailable.md)
- [A raise whose delay spanned a gap had the value of another reading](bugs/alarms/alarm-late-delayed-raise-has-wrong-value.md)
- [A late raise from before shelving demanded no acknowledgement](bugs/alarms/alarm-late-raise-before-silencing-needs-no-acknowledgement.md)
- [A late raise replaced the active one](bugs/alarms/alarm-late-raise-replaces-active-alarm.md)
- [The link alarm hid failures of running devices](bugs/alarms/alarm-link-alarm-hides-other-devices.md)
- [An absent device's alarm could not be listed by its name](bugs/alarms/alarm-list-refuses-absent-device.md)
- [`alarm list` sorted each site by itself](bugs/alarms/alarm-list-sorts-per-site.md)
- [The alarm journal and alarm actions accepted a misspelled pattern](bugs/alarms/alarm-misspelled-pattern-succeeds.md)
- [A narrowed rule dropped earlier excursions](bugs/alarms/alarm-narrowed-rule-misses-earlier-excursion.md)
- [A change of leader dropped raises from an outage of Alertmanager](bugs/alarms/alarm-new-leader-omits-raises-of-outage.md)
- [A new or edited rule did not cover a source whose clock had stepped back](bugs/alarms/alarm-new-rule-ignores-stream-after-step-back.md)
- [A new rule raised earlier excursions of a stream that was never live](bugs/alarms/alarm-new-rule-raises-excursion-of-never-live-stream.md)
- [An older state file undid a revocation](bugs/alarms/alarm-older-state-file-undoes-revocation.md)
- [One token could take every subscription of a node](bugs/alarms/alarm-one-token-takes-all-subscriptions.md)
- [Short pauses hid a dead channel](bugs/alarms/alarm-pauses-hide-dead-channel.md)
- [After the loss of all twins, a cut-off device got no alarm](bugs/alarms/alarm-planned-device-gets-no-device-alarm.md): **superseded** by [One configuration in each site's log](bugs/alarms/../../decisions/site-config.md).
- [A planned rule got no guards](bugs/alarms/alarm-planned-rule-without-guard.md)
- [An excursion that outlasted a link cut was dated at the reconnection](bugs/alarms/alarm-raise-after-outage-has-wrong-time.md)
- [A re-added device with pending rows repeated its alarms after a restore](bugs/alarms/alarm-readded-device-with-pending-rows-repeats-alarms.md)
- [A stream that returned to its rule continued its earlier excursion](bugs/alarms/alarm-reincluded-stream-merges-excursions.md)
- [A removed channel's alarm outlasted its acknowledgement](bugs/alarms/alarm-removed-channel-keeps-firing.md)
- [A removed site's alerts kept firing](bugs/alarms/alarm-removed-site-keeps-firing.md)
- [A delay ran across skipped readings and raised a false alarm](bugs/alarms/alarm-restart-of-twins-raises-false-delayed-alarm.md)
- [A resumed watch compared its threshold with another unit](bugs/alarms/alarm-resumed-watch-accepts-other-unit.md)
- [A revoked twin received clients' tokens](bugs/alarms/alarm-revoked-twin-gets-forwarded-tokens.md)
- [Backfill overtook a new rule's guards](bugs/alarms/alarm-rule-created-in-outage-misses-excursions.md)
- [`apply` accepted a rule that kept a former unit](bugs/alarms/alarm-rule-with-former-unit-is-accepted.md)
- [A site header applied other sites' alarm patterns](bugs/alarms/alarm-site-header-silences-other-streams.md)
- [A stated spool end hid an excursion of a delayed channel](bugs/alarms/alarm-spool-end-applies-edit-to-delayed-channel.md)
- [`--through` acknowledged an unseen raise](bugs/alarms/alarm-through-acknowledges-later-raise.md)
- [An alarm stayed undetermined after shedding had ended](bugs/alarms/alarm-undetermined-outlasts-shedding.md)
- [A watch stayed false through readings with refused timestamps](bugs/alarms/alarm-watch-misses-excursion-after-clock-step.md)
- [A watcher kept the cause `stale` of its snapshot](bugs/alarms/alarm-watch-snapshot-stays-undetermined.md)
- [Raises that only a former leader had failed to post never notified](bugs/alarms/alertmanager-outage-of-former-leader-loses-raises.md)
- [An alarm kept its former stale limit](bugs/alarms/audit-alarm-keeps-old-stale-limit.md)
- [The audit reported silent devices without an alarm](bugs/alarms/audit-counts-silence-from-a-lost-epoch.md)
- [A new rule raised a standing excursion twice](bugs/alarms/audit-new-rule-raises-twice-after-restart.md)
- [A rollback to an old disk image gave saved rows new positions](bugs/alarms/audit-old-disk-image-repeats-alarms.md)
- [An excursion in a unit that only backfill had was missed](bugs/alarms/audit-unit-change-before-first-contact-misses-alarm.md)
- [An alarm stayed normal on a value that backfill had superseded](bugs/alarms/core-alarm-normal-on-superseded-value.md)
- [An excursion in transit got the severity of a later edit](bugs/alarms/core-edit-lowers-severity-of-excursion-in-transit.md)
- [An edited expression rule judged the former expression's result](bugs/alarms/core-edited-expression-rule-judges-former-result.md)
- [A frame without rows discarded a former rule](bugs/alarms/core-empty-frame-discards-former-rule.md)
- [A new rule raised an excursion from before its creation](bugs/alarms/core-new-rule-raises-earlier-excursion.md)
- [A restart during an on delay withheld the alarm for hours](bugs/alarms/core-restart-withholds-delayed-alarm.md)
- [A restore was taken for a rollback if a backlog had over 8 starts](bugs/alarms/core-restore-after-restarts-repeats-alarms.md)
- [A changed interval missed, or invented, the delayed alarms of a backlog](bugs/alarms/core-shorter-interval-misses-delayed-alarm.md)
- [A channel that changed with its rule lost its alarms](bugs/alarms/core-unit-change-with-rule-drops-alarms.md)
- [The upgrade took the only streams of a deployed wildcard rule](bugs/alarms/deployed-wildcard-loses-its-only-streams.md)
- [`word // 256` gave the dividend](bugs/alarms/expression-double-slash-drops-divisor.md)
- [A hyphenated channel name was read as a subtraction](bugs/alarms/expression-hyphenated-name-is-subtraction.md)
- [Backfill repeated an edit's raise](bugs/alarms/failed-alarm-lowered-threshold-repeats-raise-in-outage.md): **superseded** by [Each reading has one revision of its rule](bugs/alarms/../../decisions/rule-revisions.md).
- [The journal did not show what an edit had changed](bugs/alarms/journal-omits-edited-settings.md)
- [Twins disagreed on alarms after an upgrade](bugs/alarms/known-alarm-journals-differ-after-upgrade.md)
- [A value that returned within one timestamp was dropped](bugs/alarms/known-repeated-reading-misses-alarm.md)
- [A sequence from before a restore hid or acknowledged new raises](bugs/alarms/known-second-restore-lowers-alarm-numbers.md)
- [A lost quorum raised the `link` alarm](bugs/alarms/lost-quorum-raises-link-alarm.md)
- [A deployed wildcard on expression rules never fired if its devices registered after the upgrade](bugs/alarms/operator-activation-disables-wildcard-rule.md)
- [An excursion in an overtaken live frame raised no alarm](bugs/alarms/overtaken-frame-misses-alarm.md)
- [A rollout succeeded although nobody was paged](bugs/alarms/planned-alertmanager-is-not-notified.md)
- [The Prometheus rules paged for turbines that were out of service](bugs/alarms/prometheus-rules-page-out-of-service.md)
- [Refused timestamps after a lost live row hid an excursion](bugs/alarms/refused-rows-after-lost-live-row-miss-alarm.md)
- [Refused timestamps after a lost live row repeated an alarm, unmarked](bugs/alarms/refused-rows-after-lost-live-row-repeat-alarm.md)
- [Repeated backfill raised the alarm of a returned channel again](bugs/alarms/repeated-backfill-raises-alarm-of-returned-channel.md)
- [An excursion on a returned disk copy raised no alarm during a later one](bugs/alarms/returned-disk-copy-joins-later-excursion.md)
- [Returned rows of a removed channel left its alarm active](bugs/alarms/returned-rows-of-removed-channel-stay-active.md)
- [A returning channel raised its last reading again](bugs/alarms/returning-channel-repeats-raise.md)
- [A returning copy of a disk missed alarms, and kept others active](bugs/alarms/returning-disk-copy-misses-alarms.md)
- [The activation of `alarm-episodes` paged acknowledged chatter again](bugs/alarms/rule-activation-repeats-pages-of-acknowledged-chatter.md)
- [`apply` accepted a wildcard that matched only expression rules](bugs/alarms/rule-apply-accepts-wildcard-that-cannot-fire.md)
- [A late raise had the severity of a later edit](bugs/alarms/rule-edit-lowers-severity-of-late-raise.md)
- [An edit gave an earlier raise the new severity, and notified again](bugs/alarms/rule-edit-pages-earlier-raise-as-critical.md)
- [Rolling out an expression rule cleared the link alarm](bugs/alarms/rule-expression-clears-link-alarm.md)
- [An upgraded device exited on a deployed expression](bugs/alarms/rule-expression-comment-stops-upgraded-device.md)
- [An expression rule with an on delay never fired on slow inputs](bugs/alarms/rule-expression-on-slow-inputs-never-raises.md)
- [Shelving one stream with a filter also shelved the link alarm](bugs/alarms/rule-filtered-shelve-silences-link-alarm.md)
- [The chatter of a former rule absorbed the first raise of the edited one](bugs/alarms/rule-former-chatter-hides-edited-rule.md)
- [A delayed alarm stayed normal without a downlink](bugs/alarms/rule-lost-downlink-hides-delayed-alarm.md)
- [The alarm of a narrowed rule stayed active and stale](bugs/alarms/rule-narrowed-alarm-stays-active.md)
- [An older late raise turned an unacknowledged critical alarm into a low one](bugs/alarms/rule-older-late-raise-hides-critical-alarm.md)
- [Readings that met an edited, critical rule in an outage never paged](bugs/alarms/rule-outage-hides-raised-severity.md)
- [An edit of the severity did not reach a stream whose clock is behind](bugs/alarms/rule-severity-edit-skips-stream-with-slow-clock.md)
- [A second failure under a standing link alarm was never reported](bugs/alarms/rule-standing-link-alarm-hides-second-failure.md)
- [`rollout undo` deleted an operator's rule](bugs/alarms/rule-undo-deletes-rule-set-by-operator.md)
- [Extending a rule in an outage cleared the link alarm](bugs/alarms/rule-widened-rule-clears-link-alarm.md)
- [A wildcard rule compared another rule's channel](bugs/alarms/rule-wildcard-matches-expression-rule.md)
- [A wildcard skipped a listed channel that was once an expression rule](bugs/alarms/rule-wildcard-skips-listed-computed-channel.md)
- [A late critical raise was corrected to the time of an earlier, low edit](bugs/alarms/second-shore-escalated-raise-corrected-to-earlier-edit.md)
- [Two copies of a disk missed alarms, and repeated others unmarked](bugs/alarms/two-disk-copies-miss-and-repeat-alarms.md)
- [Two edits in an outage repeated or missed a raise](bugs/alarms/two-edits-in-outage-repeat-alarm.md)

### Cluster

- [Clean restarts in quick succession stopped a site](bugs/cluster/clean-restarts-in-turn-stop-site.md)
- [Clocks that jumped ahead soon after a start moved cluster time](bugs/cluster/clocks-ahead-after-start-move-cluster-time.md)
- [A quick restart during maintenance waited 3 s for a state that nobody could verify](bugs/cluster/core-maintenance-restart-waits-for-unverifiable-state.md)
- [One diverged frame in 65,536 was served](bugs/cluster/diverged-frame-passes-checksum.md)
- [A fast-forward after an interrupted replay lost alarm events](bugs/cluster/forward-interrupted-replay-loses-alarm-journal.md)
- [One start with clocks ahead left values stale](bugs/cluster/known-clocks-ahead-at-start-leave-values-stale.md)
- [With slow twin clocks, a 90 s old value was fresh](bugs/cluster/known-clocks-behind-make-old-values-fresh.md): **superseded** by [A device's clock that leads cluster time](bugs/cluster/../../decisions/device-clock-lead.md).
- [A corrupt end of two write-ahead logs lost saved rows](bugs/cluster/known-damaged-log-end-loses-saved-rows.md)
- [Full disks could not expire history](bugs/cluster/known-full-disks-cannot-expire-history.md)
- [Two running twins with intact disks served nothing](bugs/cluster/known-restart-with-one-twin-down-stops-site.md)
- [A restore reused announcement numbers](bugs/cluster/known-restore-reuses-announcement-numbers.md)
- [A new deployment waited for a twin whose empty database was damaged](bugs/cluster/new-deployment-waits-for-damaged-twin.md)
- [A new directory was not synced into its parent](bugs/cluster/new-directory-is-not-synced.md)
- [An old twin without replicas moved cluster time](bugs/cluster/old-twin-without-replicas-moves-time.md)
- [An outvoted replica served for seconds](bugs/cluster/outvoted-replica-serves-for-seconds.md): **superseded** by [Verifying each entry with a peer](bugs/cluster/../../decisions/output-verification.md).
- [A twin's load level outlasted its catch-up](bugs/cluster/overload-caught-up-twin-sheds-lanes.md)
- [The load level oscillated, came late, or did not rise for a single site](bugs/cluster/overload-level-oscillates.md)
- [One busy twin degraded lanes, revoked leases and stopped backfill](bugs/cluster/overload-one-twin-degrades-its-site.md)
- [Backfill stayed stopped on idle twins after an overload](bugs/cluster/overload-slow-fall-delays-backfill.md)
- [A panic in `Apply` ended every site on a node](bugs/cluster/panic-in-apply-stops-every-site.md)
- [A paused device accepted future timestamps](bugs/cluster/pause-admits-future-timestamps.md)
- [The race detector stalled a burst of commands until they expired](bugs/cluster/race-detector-stalls-a-burst.md)
- [After a link outage, repaired clocks took effect only after 5 minutes](bugs/cluster/repair-of-slow-clocks-waits-after-outage.md)
- [A draining twin showed 0 replicas while it held the only copies](bugs/cluster/replica-drained-twin-shows-no-replicas.md)
- [The rule on witnesses first waited too long, and then lost readings again](bugs/cluster/replica-old-disk-excuses-retired-twin.md)
- [After two moves, one rolled-back disk lost saved readings](bugs/cluster/replica-old-disk-trusts-former-voters.md)
- [After a restore, an old disk of the first twin lost what two twins had saved](bugs/cluster/replica-old-only-voter-serves-with-third-twin.md)
- [The automatic repair took every twin out of the load balancer](bugs/cluster/replica-repair-fails-servingz-everywhere.md)
- [A restart during the automatic repair stopped the site](bugs/cluster/replica-restart-during-repair-stops-site.md)
- [After two quick clean restarts, a third restart stopped the site](bugs/cluster/replica-rolling-restart-ends-exclusion.md)
- [Replicas that disagreed about a frame did so for good](bugs/cluster/replicas-disagree-about-a-frame.md): **superseded** by [Verifying each entry with a peer](bugs/cluster/../../decisions/output-verification.md).
- [A site committed nothing after a rollback and a further failure](bugs/cluster/rolled-back-replica-blocks-commits.md)
- [A twin whose disk was over half full could not catch up](bugs/cluster/shore-catch-up-needs-second-copy.md)
- [One token's commands blocked all others](bugs/cluster/shore-command-results-block-all-tokens.md)
- [A set-aside database blocked a new site](bugs/cluster/shore-damaged-twin-blocks-new-site.md)
- [Clients and gateways lost a site whose three replicas moved](bugs/cluster/shore-draining-all-twins-stops-site.md)
- [An export lost its rest when the replica moved](bugs/cluster/shore-export-from-moved-replica-is-empty.md)
- [A missing write-ahead log lost history silently](bugs/cluster/shore-missing-write-ahead-log-undetected.md)
- [A refused twin moved cluster time](bugs/cluster/shore-old-twin-undoes-restored-time.md)
- [`/readyz` succeeded before a rebuilt twin was a voter](bugs/cluster/shore-readyz-succeeds-on-learner.md)
- [A removed site's history was lost by replacing disks](bugs/cluster/shore-removed-site-is-not-repaired.md)
- [After a shorter retention, saved rows read as `no_data`](bugs/cluster/shore-shorter-retention-reads-no-data.md)
- [A snapshot transfer congested itself](bugs/cluster/shore-snapshot-transfer-floods-itself.md)
- [A running twin ignored a truncated table](bugs/cluster/shore-truncated-table-keeps-node-ready.md)
- [A survivor's slow disk cost an election several terms](bugs/cluster/slow-survivor-costs-several-terms.md)
- [After an interrupted `restore`, sealing deleted new readings](bugs/cluster/storage-interrupted-restore-deletes-later-readings.md)
- [With a replaced twin, `restore` loaded one site twice and another never](bugs/cluster/storage-restore-misses-site-after-twin-replacement.md)
- [A repair waited without end for a target that the leader could not reach](bugs/cluster/storage-stuck-copy-blocks-repair.md)
- [An upgrade deadlocked twins that held several sites](bugs/cluster/storage-upgrade-deadlocks-twins.md)

### Dashboard

- [The dashboard called an active lease ended](bugs/dashboard/dashboard-active-lease-reads-ended.md)
- [Backfill promised completion while the backlog grew](bugs/dashboard/dashboard-backfill-complete-while-growing.md)
- [The bar omitted silenced and returned critical alarms](bugs/dashboard/dashboard-bar-omits-critical-alarms.md)
- [The page blamed the link for a loss of quorum](bugs/dashboard/dashboard-blames-link-for-quorum.md)
- [A click acted on another alarm, or with another action](bugs/dashboard/dashboard-click-acts-on-other-alarm.md): **superseded** by [The dashboard's structure, and rows that never move](bugs/dashboard/../../decisions/dashboard-structure.md).
- [The dashboard's clock, connection, axes and demo controls were wrong in five cases](bugs/dashboard/dashboard-clock-axes-and-demo.md)
- [Costs showed a calm mean 25 s into a storm](bugs/dashboard/dashboard-costs-average-a-storm-away.md)
- [A chart drew only the last reading of a timestamp](bugs/dashboard/dashboard-drops-readings-with-repeated-timestamps.md)
- [An edit changed the message of an earlier raise](bugs/dashboard/dashboard-edit-misstates-raise.md)
- ["Extend…" shortened the time out of service](bugs/dashboard/dashboard-extend-shortens-service.md)
- [Filters dropped the matches of alternatives](bugs/dashboard/dashboard-filter-drops-alternatives.md)
- [Fleet showed a site without a downlink as fresh](bugs/dashboard/dashboard-fleet-fresh-without-downlink.md)
- [Fleet stayed fresh for 4 s without a quorum](bugs/dashboard/dashboard-fleet-fresh-without-quorum.md)
- [Fresh turbines lost their colour between two replies](bugs/dashboard/dashboard-fresh-turbines-lose-colour.md)
- [Charts and exports mislabelled gaps](bugs/dashboard/dashboard-gap-labels.md)
- [After a handover, an account with one site got an empty page](bugs/dashboard/dashboard-handover-keeps-site.md)
- [The heading's box ticked rows that were out of view](bugs/dashboard/dashboard-heading-ticks-unseen-row.md)
- [Health was green while a turbine sent NaN](bugs/dashboard/dashboard-health-omits-bad-quality.md)
- [A list under the pointer was out of date without a note](bugs/dashboard/dashboard-held-list-without-note.md)
- [The Journal joined different commands, and not the events of one cause](bugs/dashboard/dashboard-journal-joins-commands.md)
- [The Journal omitted the true times of a short outage](bugs/dashboard/dashboard-journal-omits-true-times.md)
- ["Last heard" hid a silent source](bugs/dashboard/dashboard-last-heard-hides-silent-source.md)
- [A lease on turbines with different bounds made the dashboard call another one ended](bugs/dashboard/dashboard-lease-on-other-turbines-ends-active-lease.md)
- [The limit of the list cut an active critical alarm](bugs/dashboard/dashboard-limit-cuts-critical-alarm.md)
- [The dashboard lost or misstated the outcome of a command, and missed alarms in a search](bugs/dashboard/dashboard-notices-and-search.md)
- [The farm view omitted a turbine that had never connected](bugs/dashboard/dashboard-omits-planned-turbine.md)
- [An open row of the dashboard's announcements closed by itself](bugs/dashboard/dashboard-open-announcement-closes.md)
- [A page that was opened during an outage understated its age](bugs/dashboard/dashboard-outage-age-too-low.md)
- [Farm power did not say what it left out](bugs/dashboard/dashboard-partial-power-sum.md)
- [The trend did not state the length of its last window](bugs/dashboard/dashboard-short-window-unlabelled.md)
- [Small misleading points of the dashboard](bugs/dashboard/dashboard-small-misleading-points.md)
- [Health called a healthy standby not reporting](bugs/dashboard/dashboard-standby-not-reporting.md)
- [A tap hit a row that had just replaced another](bugs/dashboard/dashboard-tap-hits-replacing-row.md)
- [The trend threw an error, and mislabelled gaps and states](bugs/dashboard/dashboard-trend-form-and-labels.md)
- [Controls and names were off the screen](bugs/dashboard/dashboard-unusable-sizes.md)
- [Fleet, Farm and Health disagreed](bugs/dashboard/dashboard-views-disagree.md)
- [A chart's window omitted the readings before a change of type](bugs/dashboard/dashboard-window-omits-readings-before-type-change.md)

### History

- [A bad sample at an edge shortened the hour before](bugs/history/client-bad-sample-shortens-previous-increase.md)
- [Renumbering states renamed the past](bugs/history/client-renumbered-states-relabel-history.md)
- [A whole window lacked a removed device](bugs/history/consumer-window-export-omits-removed-device.md)
- [An edit of a channel during an outage stored its last reading twice](bugs/history/core-list-change-in-outage-stores-reading-twice.md)
- [After a renumbering of `states`, the former code stayed fresh under another name](bugs/history/core-renumbered-states-keep-live-code.md)
- [A fault across midnight was in neither day](bugs/history/counter-fault-at-boundary-loses-increase.md)
- [Five faults of a meter gave a wrong `increase` with a small bound](bugs/history/counter-faults-with-a-small-bound.md)
- [A signed rollover gave an increase of 0](bugs/history/counter-signed-rollover-zeroes-increase.md)
- [A dip of a counter added its whole total](bugs/history/counter-small-decrease-adds-whole-total.md)
- [A round of sealing needed a file that had expired](bugs/history/expired-rollup-file-fails-rounds.md)
- [A sample that had expired between two close late ones was in no gap](bugs/history/expired-sample-between-close-late-ones-has-no-gap.md)
- [Frames expired although their rollups had failed](bugs/history/frames-expire-after-failed-rollups.md)
- [Late rows in the range of a lost file of rollups expired without statistics](bugs/history/late-rows-of-lost-file-expire.md)
- [A meter that restarted twice had its total as an `increase`](bugs/history/meter-restarting-twice-counts-its-total.md)
- [A file that one twin briefly lacked erased sealed statistics](bugs/history/operator-damaged-file-erases-sealed-statistics.md)
- [Late rows replaced the statistics of expired readings](bugs/history/operator-late-rows-replace-expired-statistics.md)
- [A restore deleted history under a former retention](bugs/history/operator-restore-applies-former-retention.md)
- [A twin that caught up from the log lacked statistics](bugs/history/operator-returning-twin-lacks-statistics.md)
- [The manual's --origin 06:00 was refused](bugs/history/origin-time-of-day-is-refused.md)
- [fastparquet misread exports](bugs/history/parquet-export-misread-by-fastparquet.md)
- [An error value of a plausible size counted as an `increase` if its window was read alone](bugs/history/plausible-error-value-counts-if-read-alone.md)
- [A counter that is reset every 15 minutes had no `increase`](bugs/history/quarter-hour-counter-has-no-increase.md)
- [The month's recipe billed the time of faults](bugs/history/recipe-bills-faults-at-the-mean.md)
- [Expired states of 0.5.0 got a guessed name](bugs/history/released-states-get-a-guessed-name.md)
- [After a restore under an outdated retention, the expiry of a channel list deleted history](bugs/history/restored-site-expires-channel-lists.md)
- [A rise between two lasting error values counted as an `increase`](bugs/history/rise-between-lasting-error-values-counts.md)
- [Exports of samples ignored --timezone](bugs/history/sample-export-ignores-timezone.md)
- [A meter that restarted after its fault added its error value or its lifetime total](bugs/history/second-shore-meter-restart-after-fault-counts-total.md)
- [Late rows missed the statistics if their span was open at the sealing](bugs/history/storage-interleaved-late-rows-miss-statistics.md)
- [A meter's error value counted as energy if it lasted over an hour](bugs/history/storage-long-counter-fault-counts-as-energy.md)
- [A lost file of rollups failed windows up to 32 days away](bugs/history/storage-lost-file-fails-windows-of-other-days.md)
- [A lost file of rollups erased the statistics of other ranges](bugs/history/storage-lost-rollup-file-erases-later-statistics.md)
- [A meter's return from 0 counted as energy in the rollups of 0.5.0](bugs/history/storage-released-rollup-hides-counter-jump.md)
- [The repair copied replaced statistics over right ones](bugs/history/storage-repair-copies-replaced-statistics.md)
- [An undone renumbering renamed the expired states of 0.5.0](bugs/history/storage-undone-rollout-relabels-released-states.md)
- [The upgrade removed the increases of a counter that is reset regularly](bugs/history/storage-upgrade-removes-increase-of-reset-counter.md)
- [A counter's return from -1 added its lifetime total](bugs/history/third-negative-error-value-counts-total.md)
- [Two error values before a 0 counted as an `increase`](bugs/history/two-error-values-before-zero-count.md)
- [A counter of uneven batches had its large ones in the bound](bugs/history/uneven-batches-get-wide-bounds.md)
- [Rollups of an unknown definition vanished](bugs/history/unknown-definition-drops-rollups.md)
- [The first fraction doubled the windows of a channel](bugs/history/windows-split-by-inferred-type.md)

### Link

- [A collapse of the link made `high` stale after the checksum grew](bugs/link/collapse-repairs-single-row-frames.md)
- [Rejected frames hid alarms for as long as an overload lasted](bugs/link/fixes-abandoned-frames-hide-crossing.md)
- [While a twin was down, a new standby had no link for 8 s](bugs/link/fixes4-new-standby-waits-for-dead-twin.md)
- [A restarted gateway with a slow wall clock kept its link exhausted in the new day](bugs/link/fixes4-slow-gateway-clock-keeps-link-exhausted.md)
- [Deferred frames hid alarms for as long as their lane's storm lasted](bugs/link/fixes7-deferral-hides-alarms.md)
- [Handshakes after a restart of all twins took a satellite link above its rate](bugs/link/handshakes-exceed-link-rate.md)
- [Keepalives made `normal` and `low` stale without a further step](bugs/link/keepalives-make-normal-stale.md)
- [The backfill of other sites blinded a healthy one](bugs/link/limit-backfill-of-other-sites-blinds-site.md)
- [An import that had ended stopped backfill for minutes](bugs/link/limit-ended-import-degrades-idle-link.md)
- [Gateway restarts spent an exhausted link beyond its budget](bugs/link/limit-restarts-overspend-exhausted-link.md)
- [While shore was down, each gateway spent the whole remaining budget](bugs/link/limit-shore-outage-overspends-budget.md)
- [Slow scans stayed widened on an idle link](bugs/link/limit-slow-scans-widen-idle-link.md)
- [A slow upload of a channel list was repeated](bugs/link/link-channel-list-uploaded-repeatedly.md)
- [After a leader's death, `high`'s copies went to the dead leader](bugs/link/link-copies-go-to-dead-leader.md)
- [A lane stayed decimated after a storm](bugs/link/link-decimation-outlasts-storm.md)
- [A channel list within every limit could not register](bugs/link/link-largest-channel-list-never-registers.md)
- [A long lag limit for `low` made `normal` stale](bugs/link/link-long-low-limit-makes-normal-stale.md)
- [Two model uploads cancelled each other](bugs/link/link-model-uploads-livelock.md)
- [After a deep fade, all streams stayed stale on a link that could carry them](bugs/link/link-narrow-link-leaves-all-stale.md)
- [One held sample flagged a widened tag's measured samples for ten minutes](bugs/link/link-one-held-sample-flags-ten-minutes.md)
- [Parity starved all retransmissions on the slowest links](bugs/link/link-parity-starves-retransmissions.md)
- [A previous link session's parity lost saved rows](bugs/link/link-stale-parity-loses-saved-rows.md)
- [Shed lanes got no turn after a gateway takeover](bugs/link/link-takeover-ends-shed-turns.md)
- [Unequal lag limits degraded `high` repeatedly](bugs/link/link-unequal-lag-limits-degrade-high-repeatedly.md)
- [A wide lane defeated decimation and was never shed](bugs/link/link-wide-lane-defeats-decimation.md)
- [With a long lag limit, lanes stayed widened and backfill waited for hours](bugs/link/long-lag-limit-delays-recovery.md)
- [`low` missed a longer lag limit after a surge](bugs/link/longer-lag-limit-missed-after-a-surge.md)
- [On a narrow link, `normal` and `low` were never repaired, or shed without need](bugs/link/narrow-link-never-repairs-low.md)
- [A gateway that returned to 0.5.0 could not reach busy twins](bugs/link/operator-downgraded-gateway-cannot-join-busy-twins.md)
- [A wrong wall clock made a gateway forget a link's usage](bugs/link/operator-slow-gateway-clock-overspends-budget.md)
- [On a narrow link, parity made `normal` stale without a further step](bugs/link/parity-starves-narrow-link.md)
- [Without a downlink, four new guards stopped `high`](bugs/link/record-guard-changes-stop-one-way-frames.md)
- [On a link with a budget, a running gateway missed the twins' start](bugs/link/record-metered-gateway-misses-start-of-twins.md)
- [Restarts of the twins took a backup link beyond its budget](bugs/link/record-twin-restarts-exceed-link-budget.md)
- [A refused gateway dialled without a pause](bugs/link/refused-gateway-has-no-backoff.md)
- [A gateway never found a site that had moved during an outage](bugs/link/replica-gateway-misses-moves-during-outage.md)
- [A revision waited behind models, and a large one never arrived on a slow link](bugs/link/revision-download-waits-or-never-ends.md)
- [One cut-off twin stopped the search for a moved site](bugs/link/second-core-cut-off-twin-stops-search.md)
- [A gateway that started without shore ignored the budget](bugs/link/second-core-new-gateway-overspends-in-shore-outage.md)
- [The search closed the session in which it had found the site](bugs/link/second-core-search-closes-session-that-found-site.md)
- [A guard that arrived just before a lost downlink stopped `high`](bugs/link/second-core-unconfirmed-guard-set-stops-one-way-frames.md)
- [A backlog of the priority with the shorter lag limit was not widened](bugs/link/shorter-lag-limit-backlog-is-not-widened.md)
- [A small backfill lengthened every `high` frame](bugs/link/small-backfill-lengthens-high-frames.md)
- [A sparse link's copy was lost with its original](bugs/link/sparse-copy-shares-its-originals-fate.md)
- [A standby's start took a slow link above its rate](bugs/link/standby-exceeds-link-rate.md)
- [A standby took over at the estimate of the throttled gateway](bugs/link/takeover-keeps-throttled-estimate.md)
- [Training took calm rows for expensive ones](bugs/link/training-selects-calm-windows.md)
- [Training failed with weights that are not numbers](bugs/link/training-yields-nan-weights.md)
- [A model's download stayed suspended behind an object that no node needed](bugs/link/unneeded-object-suspends-model.md)
- [A slow channel's widened reading preceded its announcement's effective time](bugs/link/widened-reading-precedes-effective-time.md)

### Operations

- [Connections without a token had no limit](bugs/operations/anonymous-connections-unlimited.md)
- [`apply` accepted a site beyond its limits](bugs/operations/apply-accepts-site-beyond-limits.md)
- [The `--before` that `restore` listed rolled other sites back](bugs/operations/backup-listed-before-restores-former-epoch.md)
- [A lost rollup file with two names ended a site's backups](bugs/operations/backup-lost-rollup-file-ends-backups.md)
- [Provisional twins refilled a restored site under the backup's rules](bugs/operations/backup-provisional-twins-miss-refilled-alarm.md)
- [A twin that was installed again during the authority's rotation never rejoined](bugs/operations/backup-reinstalled-twin-distrusts-next-authority.md)
- [Replacing a lost twin in the topology did not bring the site back](bugs/operations/backup-replacing-lost-twin-leaves-site-down.md)
- [After a restore, twins ran an outdated plan that they had refused](bugs/operations/backup-restore-adopts-refused-revision.md)
- [`restore` selected the empty backup of a later epoch](bugs/operations/backup-restore-selects-empty-epoch.md)
- [A backup stream outlived a revocation and a paused twin](bugs/operations/backup-stream-never-ends.md)
- [Backups succeeded although none could be restored](bugs/operations/backup-succeeds-with-damaged-shared-file.md)
- [`bench` failed if a twin restarted while it read history](bugs/operations/bench-fails-at-restart-during-history-read.md)
- [`bench` reported right values as violations of P1](bugs/operations/bench-reports-right-values.md)
- [Any damage made a backup in one file unusable](bugs/operations/damaged-sealed-file-voids-backup-file.md)
- [Twins with an empty catalog confirmed no installed revision](bugs/operations/empty-catalog-confirms-no-installed-revision.md)
- [Without systemd, a second `install` did not reload the node](bugs/operations/install-without-systemd-starts-second-process.md)
- [An interrupted revocation left the token valid](bugs/operations/interrupted-revocation-leaves-token-valid.md)
- [A planned rule that came with a corrected unit took the former one](bugs/operations/new-rule-keeps-former-unit.md)
- [A name that changed from a device to a gateway kept its credential](bugs/operations/node-keeps-credential-of-former-role.md)
- [A shorter `audit_retention` deleted the audit log without consent](bugs/operations/operator-audit-log-deleted-without-consent.md)
- [The daily backup failed after the guide's first backup](bugs/operations/operator-backup-timer-fails-after-manual-backup.md)
- [One damaged file in a deferred restore stopped all later backups](bugs/operations/operator-deferred-restore-never-ends.md)
- [`rollout --overwrite` shortened a spool without consent](bugs/operations/operator-overwrite-deletes-unsent-rows.md)
- [`apply --revoke` during a rotation made every rollout fail](bugs/operations/operator-reissued-credential-fails-rollouts.md)
- [A removed site's sealed files were never verified](bugs/operations/operator-removed-site-is-never-scrubbed.md)
- [A restored site evaluated its refill under older alarm rules](bugs/operations/operator-restore-refills-under-former-rules.md)
- [A restore from an older deployment directory revived a revoked token](bugs/operations/operator-restore-revives-revoked-token.md)
- [A revocation from an older deployment directory revoked nothing](bugs/operations/operator-revocation-misses-rotated-credential.md)
- [A second upgrade ran the plan of the first, abandoned one](bugs/operations/operator-second-upgrade-reverts-plan.md)
- [Under the systemd unit, every clean restart of a device read as a crash](bugs/operations/operator-unit-chown-makes-restart-a-gap.md)
- [An added site's first rules missed its earlier readings](bugs/operations/ops-added-site-misses-early-alarms.md)
- [`backup` replaced a good file with an empty one](bugs/operations/ops-backup-without-sites-succeeds.md)
- [A device whose input had ended ignored reloads](bugs/operations/ops-device-ignores-reload-after-input-ends.md)
- [The upgrade's copy of the deployment could not run the first release](bugs/operations/ops-downgrade-copy-is-taken-after-apply.md)
- [Draining twins behind address translation cut the site off](bugs/operations/ops-drain-with-link-address-cuts-site-off.md)
- [After an upgrade, backfill repeated the second release's alarms](bugs/operations/ops-earlier-backup-repeats-alarms.md)
- [Rows lost just after a change of priority lay in no gap](bugs/operations/ops-emptied-lane-hides-lost-readings.md)
- [Twins that started empty reused alarm sequences](bugs/operations/ops-empty-restart-reuses-alarm-sequences.md)
- [A twin with an empty disk overruled the gateway's time](bugs/operations/ops-empty-twin-overrules-gateway-time.md)
- [A gateway dialed replacement twins only once](bugs/operations/ops-gateway-never-redials-replacement-twins.md)
- [`install` failed without systemd](bugs/operations/ops-install-needs-systemd.md)
- [`install` gave one site's spool to another site's device](bugs/operations/ops-install-overwrites-other-site.md)
- [`install` refused a directory without a credential](bugs/operations/ops-install-refuses-directory-without-credential.md)
- [An interrupted `apply` left directories unlisted](bugs/operations/ops-interrupted-apply-omits-directories.md)
- [Alarms kept the former `lag_limits`](bugs/operations/ops-lag-limits-not-applied-to-alarms.md)
- [A re-added device's excursions raised nothing](bugs/operations/ops-readded-device-misses-alarms.md)
- [Re-adding a site deleted its alarms](bugs/operations/ops-readded-site-drops-alarms.md)
- [A site that returned brought back its deleted devices](bugs/operations/ops-readded-site-revives-deleted-device.md)
- [After `recover`, a twin's older files removed newer rules](bugs/operations/ops-recover-reverts-to-older-plan.md)
- [A reload with a bad credential ended the device](bugs/operations/ops-reload-with-bad-credential-ends-device.md)
- [A removed site made every backup fail](bugs/operations/ops-removed-site-blocks-backup.md)
- [Restoring one site moved the time of all sites](bugs/operations/ops-replace-site-moves-time-of-all-sites.md)
- [A restarted gateway forgot the twins that still held its site](bugs/operations/ops-restarted-gateway-forgets-drained-twins.md)
- [A restore hid the lost readings of a removed device](bugs/operations/ops-restore-hides-loss-of-removed-device.md)
- [A planned rule that was newer than a backup ignored the refill](bugs/operations/ops-restore-misses-alarms-of-newer-planned-rule.md)
- [After a restore, a re-added device repeated its alarms](bugs/operations/ops-restore-repeats-alarms-of-readded-device.md)
- [`restore` skipped a site that an earlier release had removed](bugs/operations/ops-restore-skips-site-removed-by-earlier-release.md)
- [`apply` reused a generation](bugs/operations/ops-restored-state-file-ignores-new-rules.md)
- [`apply` shortened retention without consent](bugs/operations/ops-retention-shortened-without-consent.md)
- [Retiring a removed site's twins lost its history](bugs/operations/ops-retiring-twins-loses-removed-site.md)
- [A revocation stopped a device's live data on a slow disk](bugs/operations/ops-revocation-on-slow-disk-stops-live-data.md)
- [A repair of slow clocks by restarts took five minutes](bugs/operations/ops-rolling-restart-delays-clock-repair.md)
- [Saved readings expired during a refill](bugs/operations/ops-spool-expires-during-refill.md)
- [An older twin file revived a replaced token](bugs/operations/ops-stale-twin-config-revives-rotated-token.md)
- [A stopped device lost the lines that it had taken from its pipe](bugs/operations/ops-stop-drops-lines-taken-from-pipe.md)
- [A blank list item granted every site](bugs/operations/ops-token-scope-with-blank-item-grants-all-sites.md)
- [A refill after an upgrade from the first release reported saved rows as lost](bugs/operations/ops-upgrade-refill-reports-saved-rows-lost.md)
- [An upgrade renumbered alarm events and undid an acknowledgement](bugs/operations/ops-upgrade-renumbers-alarm-journal.md)
- [A diverged leader kept a moving site down](bugs/operations/ops-upgrade-with-drained-twins-never-agrees.md)
- [One stopped site blocked the backup of the others, and could not be restored alone](bugs/operations/panicked-site-blocks-backup-and-restore.md)
- [`recover` succeeded on a replica without a usable snapshot](bugs/operations/recover-accepts-damaged-snapshot.md)
- [Rows in a former data directory counted as saved](bugs/operations/reload-to-other-data-directory-reports-saved.md)
- [`restore --replace-site` left a lost catalog stuck](bugs/operations/replace-site-leaves-catalog-stuck.md)
- [`restore` only mentioned the clock, after it had restored](bugs/operations/restore-does-not-confirm-clock.md)
- [A node took its own revisions for forged ones after the authority was replaced](bugs/operations/retired-authority-voids-own-revisions.md)
- [`rollout rotate` wrote a former Alertmanager password](bugs/operations/rotation-reverts-local-settings.md)
- [`status` named no cause while only the catalog was stuck](bugs/operations/status-omits-unavailable-catalog.md)
- [After a restore, missing backups never fired an alert](bugs/operations/storage-backup-alert-never-fires-after-restore.md)
- [Twins that restarted empty replaced their only backup file](bugs/operations/storage-file-backup-replaced-by-empty-site.md)
- [A backup to a file replaced the last copy of a lost sealed file](bugs/operations/storage-file-backup-replaces-last-copy.md)
- [One twin from an older deployment directory deleted history everywhere](bugs/operations/storage-stale-directory-twin-deletes-history.md)
- [`rollout undo` ended `hold_capabilities` without asking](bugs/operations/undo-ends-hold-of-capabilities.md)
- [Unfinished handshakes excluded gateways, peers and devices](bugs/operations/unfinished-handshakes-exclude-nodes.md)
- [`backup` replaced a file that it could not read](bugs/operations/unreadable-backup-is-replaced.md)
- [The upgrade test failed when it ran long](bugs/operations/upgrade-test-duration.md)

### Reads

- [The audit log omitted offline commands, and could grow without limit](bugs/reads/audit-log-omits-offline-commands-and-has-no-limit.md)
- [A call waited for a paused node although the others had recovered](bugs/reads/call-waits-for-paused-node.md)
- [The mean of nearly opposite directions was 180 degrees wrong](bugs/reads/client-circular-mean-points-opposite.md)
- [`condition --watch` kept showing `false` while its results were late](bugs/reads/client-cli-condition-watch-ignores-delay.md)
- [More than five concurrent exports almost stopped](bugs/reads/client-concurrent-exports-stall.md)
- [A cut-off twin's site list failed the export of the remaining sites](bugs/reads/client-cut-off-twin-fails-export-of-remaining-sites.md)
- [A cut-off twin told a subscription that a granted site was removed](bugs/reads/client-cut-off-twin-reports-granted-site-as-removed.md)
- [On nine or more sites, a Go subscription flagged fresh slow values as stale](bugs/reads/client-fleet-subscription-flags-fresh-values.md)
- [One hung twin delayed sign-outs between the healthy ones](bugs/reads/client-hung-twin-delays-sign-out.md)
- [The Go client did not age values during a suspension](bugs/reads/client-ignores-suspension.md)
- [A cut-off twin's site list made an export incomplete](bugs/reads/client-isolated-twin-hides-granted-site.md)
- [A delayed aggregate was fresh](bugs/reads/client-late-aggregate-is-fresh.md)
- [A longer lifetime revived the sessions that ended between its `apply` and its rollout](bugs/reads/client-late-rollout-revives-expired-session.md)
- [A twin without a quorum answered paged reads with empty pages](bugs/reads/client-paged-read-does-not-fail-over.md)
- [PromQL failed for all sites while its twin rebuilt one](bugs/reads/client-promql-fails-for-all-sites-during-rebuild.md)
- [A Python subscription flagged a fresh value after its interval was shortened](bugs/reads/client-python-flags-fresh-value-after-shorter-interval.md)
- [An unpacked subscription kept a value fresh after its limit was shortened](bugs/reads/client-python-keeps-old-stale-limit.md)
- [Python stayed on a twin that could not reach one of its sites](bugs/reads/client-python-stays-on-partitioned-twin.md)
- [Python took a history stream that broke after a heartbeat for complete](bugs/reads/client-python-takes-broken-stream-for-complete.md)
- [A read across sites lacked a site that two twins served](bugs/reads/client-read-across-sites-does-not-fail-over.md)
- [Reads across sites stayed on a twin that was cut off from its peers](bugs/reads/client-read-across-sites-stays-on-cut-off-twin.md)
- [A site that left a stream silenced the others, or looked healthy](bugs/reads/client-removed-site-silences-shared-subscription.md)
- [A returning twin ended sessions that began while it was down](bugs/reads/client-returning-twin-ends-lengthened-sessions.md)
- [A slow read across sites stayed on a cut-off twin](bugs/reads/client-slow-read-across-sites-stays-on-cut-off-twin.md)
- [A subscription kept a removed channel as fresh](bugs/reads/client-subscription-keeps-removed-channel.md)
- [Unblocking a user revived the session that blocking had ended](bugs/reads/client-unblocking-revives-ended-session.md)
- [A label selector that matched no stream succeeded](bugs/reads/client-unmatched-label-selector-succeeds.md)
- [A watch kept the result of a planned device after it had connected](bugs/reads/client-watch-keeps-placeholder-of-connected-device.md)
- [A watch omitted a device that was planned after its start](bugs/reads/client-watch-omits-newly-planned-device.md)
- [A watch kept the last result of a removed device](bugs/reads/client-watch-omits-removed-device.md)
- [`watch` printed an as-of time that moved backward](bugs/reads/client-watch-prints-time-backward.md)
- [A watch looked current while commits lagged](bugs/reads/client-watch-stays-false-while-commits-lag.md): **superseded** by [Three answers that are refused instead of wrong](bugs/reads/../../decisions/refused-answers.md).
- [A drain gave an alarm watch `Missed` for recent cursors](bugs/reads/clients-drain-makes-watch-miss.md)
- [Revisions from the twins' directories revived ended sessions](bugs/reads/clients-installed-revision-revives-session.md)
- [One outdated twin removed a site from a subscription, or ended it](bugs/reads/clients-outdated-twin-removes-site.md)
- [A site that returned to a subscription skipped samples without `Missed`](bugs/reads/clients-sparkplug-skips-returned-site.md)
- [A wildcard without a site stopped the discovery of all others](bugs/reads/clients-unmatched-pattern-stops-site-discovery.md)
- [A Go watch kept a result for seconds without any message](bugs/reads/consumer-go-watch-outlasts-stale-value.md)
- [PromQL sometimes averaged live directions across north](bugs/reads/consumer-promql-averages-directions-across-north.md)
- [PromQL functions of all samples omitted streams and expired readings silently](bugs/reads/consumer-promql-omits-stream-without-info.md)
- [A resumed watch over several sites accepted a second unit](bugs/reads/consumer-python-watch-accepts-other-unit.md)
- [An export gave a site with a space in its name another site's readings](bugs/reads/consumer-site-name-with-space-exports-other-site.md)
- [An aggregate refused `°C` with `degC`](bugs/reads/core-aggregate-refuses-equal-units.md)
- [`announcements` showed one device's bounds for another](bugs/reads/core-announcements-table-shows-other-devices-bound.md)
- [A watch repeated one excursion after a device's restart](bugs/reads/core-watch-flaps-after-device-restart.md)
- [A watch reported nothing for readings that a replaced spool had lost](bugs/reads/core-watch-silent-after-spool-loss.md)
- [The mean of a direction near north jumped between 358 and -2](bugs/reads/direction-mean-changes-sign.md)
- [A user whom the provider had disabled stayed signed in](bugs/reads/disabled-user-stays-signed-in.md)
- [After a twin had lost its disk, its sessions were never confirmed again](bugs/reads/empty-disk-keeps-disabled-user.md)
- [One contradicted value restarted every subscription of its site](bugs/reads/expired-value-restarts-subscriptions.md)
- [An export stated an uncertain gap's reason as certain](bugs/reads/export-omits-uncertain.md)
- [A rollout that granted a site to a token ended its subscriptions](bugs/reads/fixes4-granted-site-ends-subscription.md)
- [Python's search for a fuller reply made healthy sites stale](bugs/reads/fixes4-python-search-makes-healthy-sites-stale.md)
- [A guard was `applied` while the live value straddled it](bugs/reads/guard-applied-while-value-straddles.md)
- [A lease's announced end preceded its start](bugs/reads/lease-ends-before-its-start.md)
- [The lease of a removed channel had no announced end](bugs/reads/lease-of-removed-channel-never-ends.md)
- [Leases were listed as active after a widening](bugs/reads/lease-stays-active-after-widening.md)
- [A provider that stalled signed enabled users out](bugs/reads/paused-provider-ends-sessions.md)
- [A sign-in took the wrong name, or gave a false reason](bugs/reads/peer-oidc-group-overage-refuses-member.md)
- [A provider's failure to send its keys read as a refused sign-in](bugs/reads/provider-failure-reads-as-refusal.md)
- [A sum was fresh without a planned device](bugs/reads/read-aggregate-omits-planned-device.md)
- [A resumed subscription kept the old lag limit](bugs/reads/read-client-keeps-old-lag-limit.md)
- [A subscription kept a value when the time resolution became finer](bugs/reads/read-client-keeps-value-at-finer-resolution.md)
- [A subscription's value moved backward after a changed channel list](bugs/reads/read-client-value-moves-backward.md)
- [The export of a stopped channel timed out](bugs/reads/read-export-of-silent-channel-times-out.md)
- [Six exports of one token blocked another token's](bugs/reads/read-exports-starve-other-token.md)
- [History pages skipped streams after a changed channel list](bugs/reads/read-history-paging-skips-streams.md)
- [A plain selector showed the first reading of the newest timestamp](bugs/reads/read-promql-first-of-repeated-timestamp.md)
- [PromQL counted a stale slow channel](bugs/reads/read-promql-shows-stale-value.md)
- [Removing a site ended the watchers of all sites](bugs/reads/read-removed-site-ends-watchers.md)
- [Six small faults of reads](bugs/reads/read-small-faults.md)
- [One unavailable site ended the history of the others](bugs/reads/read-unavailable-site-blocks-history.md)
- [A misspelled pattern was ignored if there were several sites](bugs/reads/read-unmatched-pattern-ignored-across-sites.md)
- [`watch` left a stream as fresh after a channel list change](bugs/reads/read-watch-never-reports-stale.md)
- [`wide-csv` took quadratic time](bugs/reads/read-wide-csv-hangs-on-stuck-clock.md)
- [A window was complete before its last seconds had arrived](bugs/reads/read-window-complete-before-arrival.md)
- [A restore after the loss of all disks revived ended sessions](bugs/reads/restore-revives-ended-sessions.md)
- [Two answers were rounded to the wrong side](bugs/reads/rounded-answers.md)
- [Two applies before one rollout revived an expired session](bugs/reads/second-apply-revives-expired-session.md)
- [A subscriber waited on each silent twin in turn](bugs/reads/subscriber-waits-on-each-silent-twin.md)
- [One token's subscriptions could starve a node](bugs/reads/subscriptions-take-all-cpu.md)
- [An export omitted a site if the outdated twins answered first](bugs/reads/third-outdated-twins-answer-first.md)
- [The exports of two tokens blocked a third token's](bugs/reads/two-tokens-hold-all-scans.md)
- [A user who had left the last group stayed signed in](bugs/reads/user-without-groups-stays-signed-in.md)

### Rows

- [An archived loss covered rows that backfill then delivered](bugs/rows/archived-range-covers-later-backfill.md)
- [A channel with delayed timestamps had its crash gap at the wrong time](bugs/rows/audit-crash-gap-misplaced-for-delayed-channel.md)
- [Only the last 8 crashes of an outage left a gap](bugs/rows/audit-crash-loop-drops-gaps.md)
- [One channel's wrong clock restarted the delays of its lane](bugs/rows/audit-other-channel-blocks-on-delay.md)
- [A loss in a channel's former lane turned a planned stop into a lost gap](bugs/rows/audit-priority-change-mislabels-gaps.md)
- [A device deleted saved rows after 64 restarts](bugs/rows/audit-restarts-delete-saved-rows.md)
- [A restore turned a lost gap into no_data](bugs/rows/audit-restore-erases-lost-gap.md)
- [The rows of a shed or lagging lane read no_data](bugs/rows/audit-shed-rows-read-no-data.md)
- [Rows that arrived after a full spool had dropped them raised no alarm](bugs/rows/checkpoint-overtakes-backfill-of-dropped-rows.md)
- [After a rollout, a channel that was no longer sampled read as `pending`](bugs/rows/client-silent-channel-reads-as-pending.md)
- [A computed channel ignored a slow input that its source did not repeat](bugs/rows/clients-restart-forgets-unretained-slow-input.md)
- [Rows that a rollback to a closed copy destroyed were in a certain `no_data` gap](bugs/rows/closed-copy-reads-as-certain-downtime.md)
- [A crash and a list edit in one outage left a gap at each jitter](bugs/rows/core-crash-and-list-edit-gap-after-jitter.md)
- [A crash and a list edit in one outage left a gap after every sample](bugs/rows/core-crash-and-list-edit-gap-every-sample.md)
- [A crash between two changes of priority made old gaps uncertain](bugs/rows/core-crash-and-priority-change-mark-old-gaps-uncertain.md)
- [A crash after a change of priority left a certain gap](bugs/rows/core-crash-in-unused-lane-leaves-gap-certain.md)
- [A crash loop was taken for a rollback](bugs/rows/core-crash-loop-is-taken-for-rollback.md)
- [An earlier run's sample replaced the newest reading](bugs/rows/core-earlier-run-replaces-newest-reading.md)
- [An earlier run's sample had too low an age](bugs/rows/core-earlier-run-sample-has-too-low-age.md)
- [A change of the channel list dropped a pending interruption](bugs/rows/core-list-change-drops-interruption-of-replaced-spool.md)
- [A restart on a read-only spool was refused as a second device](bugs/rows/core-read-only-spool-restart-is-refused.md)
- [A reload on a slow disk stopped live data](bugs/rows/core-reload-during-disk-stall-stops-live-data.md)
- [A reload on a full disk counted saved rows as lost](bugs/rows/core-reload-on-full-disk-reports-false-loss.md)
- [The first start on a repaired disk was refused as a second device](bugs/rows/core-repaired-read-only-spool-is-refused.md)
- [A new site did not report readings older than its retention](bugs/rows/core-young-site-does-not-report-old-readings.md)
- [A corrected wall clock kept its as-of floor](bugs/rows/corrected-wall-clock-keeps-its-floor.md)
- [A crash before a lane's first live frame left no uncertain gap](bugs/rows/crash-before-first-live-frame-is-not-marked.md)
- [Restarts after a restore were taken for a rollback](bugs/rows/crash-loop-after-restore-is-taken-for-rollback.md)
- [Damaged accepted rows were reported as lost refused ones too](bugs/rows/damaged-accepted-rows-read-as-refused.md)
- [A run's damaged first row was in no `lost` gap](bugs/rows/damaged-first-row-in-no-lost-gap.md)
- [A decimated frame after a skip left certain `lost` gaps between consecutive samples](bugs/rows/decimated-frame-after-skip-has-certain-gaps.md)
- [Rows that a wipe destroyed before a lane's first sample read as `no_data`](bugs/rows/destroyed-first-rows-read-no-data.md)
- [Dropped rows before a step back of their clock read as `no_data`](bugs/rows/dropped-rows-before-step-back-read-no-data.md)
- [After a restart, the writer was not told of backward timestamps](bugs/rows/edge-backward-time-after-restart-unreported.md)
- [Corrections missed their samples while the timeline slewed](bugs/rows/edge-correction-misses-after-slew.md)
- [Pending rows read no_data once their lane had no channels](bugs/rows/edge-emptied-lane-hides-pending-rows.md)
- [One future timestamp at the start kept all other channels from becoming live](bugs/rows/edge-future-row-hides-live-values.md)
- [A guard change on an idle device degraded the site](bugs/rows/edge-idle-lane-degrades-site.md)
- [A delay of the site network misdated all rows since the device's start](bugs/rows/edge-lan-delay-shifts-timestamps.md)
- [An integer above 2^53 was served outside its bound](bugs/rows/edge-large-integer-exceeds-bound.md)
- [The earlier of two distant corrections won](bugs/rows/edge-later-correction-ignored.md)
- [A superseded value stayed fresh after a restart in an outage](bugs/rows/edge-latest-sample-not-live-after-restart.md)
- [A reload ended a device whose disk was full](bugs/rows/edge-reload-on-full-disk-exits.md)
- [The repeat filter read the whole spool for each line](bugs/rows/edge-repeat-filter-stalls-live-data.md)
- [A restart read the whole spool while writes waited](bugs/rows/edge-restart-scans-whole-spool.md)
- [Acknowledged rows were hidden after a rollback and many offline starts](bugs/rows/edge-rows-dropped-after-rollback-and-restarts.md)
- [Success was reported after rows were lost](bugs/rows/edge-saved-despite-lost-rows.md)
- [A second device replaced an idle one](bugs/rows/edge-second-device-replaces-slow-device.md)
- [A device could not start on a disk that refuses a new file](bugs/rows/edge-start-fails-without-free-inode.md)
- [Synced rows were lost because their file had no header](bugs/rows/edge-synced-rows-lost-without-header.md)
- [A restart of the device misdated piped readings](bugs/rows/edge-type-change-delays-arrival-times.md)
- [One unreadable spool file stopped backfill and the next start](bugs/rows/edge-unreadable-spool-file-blocks.md)
- [The bursts of different channels pushed `Write` into the future](bugs/rows/edge-write-clock-runs-ahead.md)
- [After a restore, the pending rows of a lane that had been empty read as a certain `no_data`](bugs/rows/empty-lane-hides-its-skipped-rows.md)
- [A damaged first row with an estimated time was in no gap](bugs/rows/estimated-first-row-among-other-samples.md)
- [Evicted rows with refused timestamps leave no gap after a restore](bugs/rows/evicted-refused-rows-are-not-marked.md)
- [A sample that had expired directly before the horizon was in no gap](bugs/rows/expired-sample-at-the-horizon-has-no-gap.md)
- [A device's first rows read as `no_data` after all twins had lost their disks](bugs/rows/first-rows-read-no-data-after-empty-start.md)
- [Readings of the first 250 ms of a crash were in no gap](bugs/rows/gap-of-a-crash-starts-late.md)
- [Lost and pending rows of a start within an outage read as `no_data`](bugs/rows/intermediate-start-channel-reads-no-data.md)
- [A device was refused after 256 edits of its channel list](bugs/rows/known-channel-list-limit-refuses-device.md)
- [A clean close left rows unsynced after a crash loop](bugs/rows/known-crash-loop-leaves-rows-unsynced.md)
- [A device accepted a revoked gateway](bugs/rows/known-device-accepts-revoked-gateway.md)
- [Rows that a full Btrfs disk refused read no_data](bugs/rows/known-full-btrfs-forgets-lost-rows.md)
- [Readings with an old date were acknowledged and unreadable](bugs/rows/known-old-readings-are-saved-and-unreadable.md)
- [A window was complete while its backward readings waited for backfill](bugs/rows/known-refused-rows-pending-without-gap.md)
- [A later run that stepped back hid the end of a replaced disk](bugs/rows/later-run-hides-end-of-replaced-disk.md)
- [Dropped rows read as `no_data` after a long overload](bugs/rows/ledger-forgets-losses.md)
- [Rows that were lost across a clock step split the samples of other runs](bugs/rows/loss-across-clock-step-splits-earlier-run.md)
- [A loss before a list edit made later pauses read `lost`](bugs/rows/loss-before-list-edit-labels-later-gaps.md)
- [A slow channel read `lost` among saved rows after a rollback](bugs/rows/loss-report-marks-saved-rows.md)
- [Dropped rows after a step back of their clock read as `no_data`](bugs/rows/lost-rows-after-step-back-read-no-data.md)
- [Rows of many channel lists read as a certain `no_data`](bugs/rows/omitted-channel-lists-read-as-no-data.md)
- [A removed device's backlog stayed `pending` for good](bugs/rows/operator-removed-device-stays-pending.md)
- [After an upgrade and a restore, an added channel's lost readings read as `no_data`](bugs/rows/operator-restore-hides-loss-of-added-channel.md)
- [Lost rows after an overtaken live frame lie in no gap](bugs/rows/overtaken-frame-hides-lost-rows.md)
- [A start that registered again reported a loss of no rows](bugs/rows/own-rows-reported-as-lost.md)
- [A slow channel's dropped reading read as `no_data`](bugs/rows/partial-resumption-hides-lost-sample.md)
- [A power loss of a row that a lane had resumed with left a false gap](bugs/rows/power-loss-of-resumed-row-leaves-gap.md)
- [A channel that lacked no reading had certain `lost` gaps](bugs/rows/record-complete-channel-reads-as-lost.md)
- [Without a downlink, spooled readings read as a certain `no_data`](bugs/rows/record-lost-downlink-reads-as-no-data.md)
- [In an outage, `Write` drifted to a wall clock that it had refuted](bugs/rows/record-outage-adopts-wrong-wall-clock.md)
- [Devices kept using a `min_delay` that had been refuted](bugs/rows/record-refuted-min-delay-keeps-ages-low.md)
- [A sample with a refused timestamp ended a lost gap](bugs/rows/refused-sample-ends-lost-gap.md)
- [Four wrong gaps of the seeded simulation at a run's end, and one at a damaged row](bugs/rows/refused-samples-hide-end-of-replaced-disk.md)
- [A restore to before a device's first checkpoint leaves evicted rows in no gap](bugs/rows/restore-before-first-checkpoint.md)
- [Rows that only a newer copy of a disk had counted as saved](bugs/rows/returned-disk-copy-hides-rows.md)
- [Rows after an unreadable block never became durable](bugs/rows/rewrite-stops-at-unreadable-block.md)
- [Rows of a short start after a clean stop were in no gap](bugs/rows/short-crash-after-clean-stop-in-no-gap.md)
- [A slow channel that lacked nothing had a certain `lost` gap](bugs/rows/slow-channel-has-certain-lost-gap.md)
- [Rows that a snapshot's rollback under a running host destroyed read as `no_data`](bugs/rows/snapshot-rollback-reads-as-certain-downtime.md)
- [A channel without an interval had a certain `lost` gap for a damaged row that lacked it](bugs/rows/sparse-channel-has-certain-lost-gap.md)
- [Dropped rows of a split decimated frame read as `no_data`](bugs/rows/split-decimated-frame-hides-loss.md)
- [A damaged header moved estimated times back](bugs/rows/spool-damaged-header-shifts-estimated-times.md)
- [A step back of the timestamps at a crash hid the last rows](bugs/rows/step-back-at-a-crash-hides-the-last-rows.md)
- [A subrange had other gap reasons than the whole range](bugs/rows/subrange-has-other-gap-reasons.md)
- [A subrange still had other gap reasons than the whole range](bugs/rows/subrange-moves-gap-boundary.md)
- [A short read gave `lost` between saved samples](bugs/rows/subrange-reads-saved-rows-as-lost.md)
- [Rows of a disk that shore never heard of were in a certain `no_data` gap](bugs/rows/time-before-first-run-reads-as-certain.md)
- [A damaged row after refused ones was in no pending or lost gap at its time](bugs/rows/unknown-row-after-refused-ones.md)
- [Dropped runs and estimated times give wrong gaps](bugs/rows/unstated-facts-after-overflow-and-rollback.md)
- [The skipped first rows of a run read as `no_data`](bugs/rows/unstated-first-rows-of-a-run.md)
- [Skipped rows with old timestamps were in certain gaps until their statement arrived](bugs/rows/unstated-rows-read-as-certain.md)
- [An upgrade could drop saved rows of a re-added device](bugs/rows/upgrade-drops-rows-of-readded-device.md)
- [A heartbeat of a new era that had waited made right timestamps future](bugs/rows/waiting-heartbeat-of-new-era-refuses-timestamp.md)

### Sources

- [A slow channel's backward timestamp got no warning after a restart](bugs/sources/backward-time-of-slow-channel-unreported.md)
- [A good result mixed two scans of punctual on-change inputs](bugs/sources/clients-computed-result-ignores-sample-of-its-own-time.md)
- [A crash disputed the right samples of an OPC UA array's resting members](bugs/sources/clients-crash-disputes-right-member-samples.md)
- [A dead letter's valid readings were stored a second time](bugs/sources/clients-dead-letter-stores-valid-readings-again.md)
- [A failed row was good if its flag had another spelling, role or place](bugs/sources/clients-flag-spelling-makes-failed-row-good.md)
- [A mean of two Modbus inputs never had a value if a poll took longer than `interval`](bugs/sources/clients-modbus-mean-of-two-inputs-never-has-a-value.md)
- [One Modbus timeout at a start limited a unit's requests to one register for an hour](bugs/sources/clients-one-modbus-timeout-limits-requests-for-an-hour.md)
- [One slow unit stopped all polled OPC UA tags](bugs/sources/clients-one-slow-unit-stops-all-polled-tags.md)
- [A polled OPC UA tag was held at a value that the server no longer had](bugs/sources/clients-polled-tag-is-held-at-wrong-value.md)
- [`probe` took message numbers for machines, and `init` blamed its list](bugs/sources/clients-probe-takes-message-numbers-for-machines.md)
- [The checks of units left a gap before most changes of a distant OPC UA tag](bugs/sources/clients-unit-checks-leave-gaps-before-changes.md)
- [A broker's stall selected MQTT 3.1.1](bugs/sources/connector-broker-stall-downgrades-mqtt.md)
- [A broker's backlog got the time of the reconnection](bugs/sources/connector-broker-stall-misdates-backlog.md)
- [A tag that once chattered kept a lower sampling rate](bugs/sources/connector-burst-lowers-sampling-permanently.md)
- [One burst multiplied all held samples](bugs/sources/connector-burst-multiplies-held-samples.md)
- [A reconnection hid the delay of MQTT messages](bugs/sources/connector-congested-reconnection-hides-delay.md)
- [A source clock that was ahead was believed after a delay](bugs/sources/connector-fast-clock-misdates-delayed-changes.md)
- [A frozen OPC UA tag turned fresh with each session](bugs/sources/connector-frozen-tag-fresh-after-reconnect.md)
- [A controller that skipped a scan before it stopped stayed fresh](bugs/sources/connector-frozen-tag-held-after-late-scan.md)
- [A held OPC UA value was live outside its bound](bugs/sources/connector-held-value-exceeds-bound.md)
- [An OPC UA source that stayed late looked fresh](bugs/sources/connector-late-source-looks-fresh.md)
- [One Modbus address removed its neighbours](bugs/sources/connector-modbus-exception-affects-neighbours.md)
- [A late Modbus response was dated back](bugs/sources/connector-modbus-late-reply-is-backdated.md)
- [An `offset` rounded an exact 64-bit integer](bugs/sources/connector-offset-rounds-large-integer.md)
- [One retained message ended the device at every start](bugs/sources/connector-one-message-ends-device.md)
- [A password went to an unverified server](bugs/sources/connector-password-reaches-unverified-server.md)
- [A slowdown raised a stale limit for good](bugs/sources/connector-raised-interval-never-returns.md)
- [A time resolution moved rows into the future](bugs/sources/connector-resolution-moves-rows-into-future.md)
- [A tag that moved and then rested was never held again](bugs/sources/connector-resting-tag-stays-stale.md)
- [A broker's restart stored the readings of retained batches twice](bugs/sources/connector-retained-batches-stored-twice.md)
- [With a time resolution, a repeated retained message was stored as a new reading](bugs/sources/connector-retained-message-stored-again.md)
- [Constants had no value at a round trip of 80 ms](bugs/sources/connector-round-trip-prevents-held-values.md)
- [A step of an OPC UA server's clock rewrote history](bugs/sources/connector-server-clock-step-rewrites-history.md)
- [A slow tag hid a server's stall](bugs/sources/connector-slow-counter-hides-server-stall.md)
- [A slow tag made all held tags stale](bugs/sources/connector-slow-counter-stalls-all-tags.md)
- [A Sparkplug publisher that started during an outage backfilled none of it](bugs/sources/connector-sparkplug-no-backfill-before-first-birth.md)
- [A crash of broker and host left a permanent hole](bugs/sources/connector-sparkplug-stale-state-loses-outage.md)
- [The Sparkplug host got no backfill of a failed turbine](bugs/sources/connector-sparkplug-stopped-device-not-backfilled.md)
- [A changed channel lost its Sparkplug backfill](bugs/sources/connector-sparkplug-type-change-drops-backfill.md)
- [A correction missed its sample across a step of cluster time](bugs/sources/correction-misses-across-step.md)
- [An added `high` channel was polled on a full server](bugs/sources/device-added-high-channel-is-polled.md)
- [A computed channel merged two changes that were 20 s apart](bugs/sources/device-backlog-skips-computed-excursion.md)
- [A backlog of batched messages stalled the device](bugs/sources/device-batched-backlog-stalls-device.md)
- [One batch per topic made a computed channel wrong](bugs/sources/device-batched-topics-mix-scans-in-computed-channel.md)
- [Batches that were rarely separate still mixed scans](bugs/sources/device-batches-mix-scans-with-longer-interval.md)
- [A crash lost a change back to a recent value](bugs/sources/device-crash-drops-change-back-to-recent-value.md)
- [A throttled tag stayed throttled after a crash](bugs/sources/device-crash-keeps-tag-throttled.md)
- [A crash lost the results that waited for an input](bugs/sources/device-crash-loses-waiting-results.md)
- [With `time_resolution`, a crash stored changes twice](bugs/sources/device-crash-repeats-moved-samples.md)
- [A dead letter took over a renamed channel](bugs/sources/device-dead-letter-takes-over-renamed-channel.md)
- [Postponed dead letters gave no computed results](bugs/sources/device-dead-letters-skip-computed-channels.md)
- [A silent Modbus unit caused gaps in the others](bugs/sources/device-dead-modbus-unit-causes-gaps-in-others.md)
- [Tables that `filter` excluded counted as losses](bugs/sources/device-filtered-tables-count-as-losses.md)
- [A node that appeared late made an old reading fresh](bugs/sources/device-late-node-makes-old-value-fresh.md)
- [A late slow input gave wrong results after each start](bugs/sources/device-late-slow-input-gives-wrong-results-after-start.md)
- [A result waited for an input that it did not need](bugs/sources/device-low-input-makes-high-result-stale.md)
- [A broker's backlog prevented every connection](bugs/sources/device-mqtt-backlog-prevents-connection.md)
- [`probe` disconnected a device with a bound client ID](bugs/sources/device-probe-evicts-device-with-arrival-times.md)
- [`probe` proposed settings that mixed two machines](bugs/sources/device-probe-mixes-two-machines.md)
- [`probe` took a device's shared messages](bugs/sources/device-probe-takes-shared-messages.md)
- [A superseded retained message became an input](bugs/sources/device-restart-computes-from-superseded-input.md)
- [A restart dropped a change back to an earlier value](bugs/sources/device-restart-drops-change-back-to-earlier-value.md)
- [A computed channel ignored a slow input after a restart](bugs/sources/device-restart-forgets-slow-input.md)
- [A computed channel mixed scans after a restart](bugs/sources/device-restart-mixes-scans-in-computed-channel.md)
- [`time_resolution` swapped two changes across a restart](bugs/sources/device-restart-swaps-moved-changes.md)
- [A resting input made `high` results stale](bugs/sources/device-resting-input-makes-result-stale.md)
- [SIGTERM dropped a divided line with status 0](bugs/sources/device-sigterm-drops-divided-line.md)
- [The first delay of an input gave good results from its previous value](bugs/sources/device-slow-input-first-delay-mixes-scans.md)
- [Changes that a stalled server dropped were not counted](bugs/sources/device-stalled-server-loses-changes-uncounted.md)
- [The unit check missed OPC UA's standard names](bugs/sources/device-standard-unit-names-are-not-checked.md)
- [Values between two changes of a unit stayed good](bugs/sources/device-unit-excursion-in-backlog-stays-good.md)
- [A unit that was unreadable once was never checked](bugs/sources/device-unreadable-unit-is-never-checked.md)
- [The upgrade stopped a device whose `id` counts messages](bugs/sources/device-upgrade-refuses-message-counter.md)
- [Open again: a late OPC UA change leaves an earlier run's held samples](bugs/sources/failed-source-opcua-late-change-misses-earlier-run.md)
- [Open again: a late OPC UA change misses the previous session's held samples](bugs/sources/failed-source-opcua-late-change-misses-earlier-session.md)
- [A computed channel held an input whose change was waiting for a slow unit](bugs/sources/fixes-deferred-change-makes-result-wrong.md)
- [One tag's slow unit made all tags stale, faults or lost](bugs/sources/fixes-one-slow-unit-makes-high-stale.md)
- [A result kept a slow input's former value after the device had received the new one](bugs/sources/fixes-restored-input-hides-skipped-change.md)
- [The rules for `id` and error columns refused ordinary input](bugs/sources/fixes-row-numbers-per-message-are-refused.md)
- [One unanswered unit at the start made the readings of all tags faults](bugs/sources/fixes-start-beside-unanswered-unit-faults-all-tags.md)
- [The checks of units made `high` stale on a distant OPC UA server](bugs/sources/fixes5-unit-checks-make-high-stale.md)
- [One extra sample made results mix two scans for the next hundred](bugs/sources/fixes6-one-extra-sample-splits-scans.md)
- [After a reload, an outage did not end a slow input with QoS 0](bugs/sources/fixes6-reload-forgets-qos0-input.md)
- [Renaming a scaled channel ended its check of the unit](bugs/sources/fixes6-rename-forgets-source-unit.md)
- [What no device could decide while held values had no flag](bugs/sources/held-values-without-a-flag.md): **superseded** by [held values are flagged](bugs/sources/../../decisions/held-and-disputed.md).
- [Editing one channel stored the other channels' repeated rows again](bugs/sources/known-repeated-file-after-other-channel-edit.md)
- [Automatic changes of type used up the channel lists](bugs/sources/known-source-types-exhaust-channel-lists.md)
- [`1.500` was saved as 1.5, although its file disproved that](bugs/sources/known-unquoted-thousands-read-as-fraction.md)
- [A connection that closed during CONNECT selected MQTT 3.1.1](bugs/sources/mqtt-closed-connection-selects-older-version.md)
- [After one failed write, a restart could move an MQTT channel to another machine](bugs/sources/mqtt-failed-write-forgets-machine.md)
- [A former topic filter filled the broker's queue](bugs/sources/mqtt-former-subscription-fills-queue.md)
- [Installing a device after the authority was replaced abandoned its MQTT session](bugs/sources/mqtt-new-authority-changes-client-id.md)
- [A value was good for 10 s after an unannounced change of its unit](bugs/sources/opcua-unannounced-unit-change-is-good.md)
- [A value was good although no check had confirmed its unit or structure](bugs/sources/opcua-unconfirmed-metadata-gives-wrong-values.md)
- [A moved device sent another's readings as its own](bugs/sources/operator-moved-device-copies-readings.md)
- [Rows that a restore lost read as `no_data` after an upgrade](bugs/sources/operator-upgraded-spool-hides-lost-rows.md)
- [A Modbus server that ignored large requests was stale half of the time](bugs/sources/peer-modbus-request-limit-makes-values-stale.md)
- [No reading arrived from a broker that binds the client ID](bugs/sources/peer-mqtt-bound-client-id-stops-readings.md)
- [A dead letter had the device's uncorrected time](bugs/sources/peer-mqtt-dead-letter-keeps-wrong-clock.md)
- [A grant of QoS 0 was ignored](bugs/sources/peer-mqtt-downgraded-qos-is-ignored.md)
- [The device pinned the certificate of an HTTPS endpoint](bugs/sources/peer-opcua-https-endpoint-prevents-connection.md)
- [A lost ActivateSession response locked the device out](bugs/sources/peer-opcua-lost-activation-locks-out-device.md)
- [A lost response leaked monitored items](bugs/sources/peer-opcua-lost-response-leaks-items.md)
- [A polled tag stayed good after its unit changed](bugs/sources/peer-opcua-polled-tag-misses-unit-change.md)
- [A change of `source.security` locked the device out](bugs/sources/peer-opcua-security-change-locks-out-device.md)
- [A structure was decoded with its former definition](bugs/sources/peer-opcua-structure-change-swaps-members.md)
- [A server's limits were applied in the wrong direction](bugs/sources/peer-opcua-unequal-buffers-prevent-connection.md)
- [`probe` left out a text, and chose one of two timestamps, without a message](bugs/sources/probe-leaves-out-texts-and-times-silently.md)
- [A restart misdated the changes that an OPC UA server had queued](bugs/sources/restart-misdates-queued-changes.md)
- [The test for a bound client ID prevented the connection](bugs/sources/second-device-binding-test-prevents-connection.md)
- [A computed channel that read another mixed scans](bugs/sources/second-device-chained-channel-mixes-scans.md)
- [With `time_resolution`, a crash stored a pulse twice](bugs/sources/second-device-crash-repeats-or-drops-pulse.md)
- [A false `and` erased the excursion before it](bugs/sources/second-device-decided-result-erases-excursion.md)
- [A retained input was forgotten after an edit, or with a resolution](bugs/sources/second-device-list-edit-forgets-slow-input.md)
- [Only the first file of dead letters gave computed results](bugs/sources/second-device-many-dead-letters-skip-results.md)
- [A resting input stopped a computed channel for 10 s](bugs/sources/second-device-resting-input-stalls-result.md)
- [A silent input hid a result that did not need it](bugs/sources/second-device-silent-input-hides-decided-source.md)
- [A true result erased the false ones before it](bugs/sources/second-device-true-result-erases-earlier-results.md)
- [An input that skipped its `interval` made a result stale](bugs/sources/second-device-unchanged-input-makes-result-stale.md)
- [A structured quality was ignored](bugs/sources/source-bad-quality-object-is-good.md)
- [A bad status code was ignored](bugs/sources/source-bad-status-code-is-good.md)
- [A batch that needed two types lost readings](bugs/sources/source-batch-needs-int-and-uint.md)
- [A constant `Asset` hid a changing `Device`](bugs/sources/source-constant-asset-hides-changing-device.md)
- [A constant that was always retained had no value](bugs/sources/source-constant-retained-value-never-taken.md)
- [A word in brackets hid the zone in a time column's name](bugs/sources/source-csv-bracketed-word-hides-zone.md)
- [A column between a value and its `Quality` removed that quality](bugs/sources/source-csv-column-before-quality-hides-bad.md)
- [A row's own status shifted the qualities of its tags](bugs/sources/source-csv-leading-status-column-shifts-qualities.md)
- [The row of midnight took the time of another column](bugs/sources/source-csv-midnight-row-takes-another-time.md)
- [An unlisted first tag shifted the times of the others](bugs/sources/source-csv-unlisted-first-tag-shifts-times.md)
- [An unlisted tag called `Status` shifted all qualities](bugs/sources/source-csv-unlisted-status-tag-shifts-qualities.md)
- [A value without a quality took the next tag's](bugs/sources/source-csv-value-takes-next-tags-quality.md)
- [`Time (CET / CEST)` was read as CEST](bugs/sources/source-csv-zone-pair-is-taken-for-summer-time.md)
- [Devices numbered 1.01 and 1.02 shared a stream](bugs/sources/source-dotted-device-number-hides-second-machine.md)
- [A lost MQTT session, and OPC UA messages that a crash cost, were not counted](bugs/sources/source-drops-are-not-counted.md)
- [A fault value matched the next integer](bugs/sources/source-fault-value-matches-neighbouring-integer.md)
- [Protocol faults of the sources and of the Sparkplug publisher](bugs/sources/source-faults.md)
- [OPC DA's bad code 0 was good before the first 192](bugs/sources/source-first-status-code-zero-is-good.md)
- [A collector's `deviceId` hid a changing `deviceData.id`](bugs/sources/source-json-collector-id-hides-second-machine.md)
- [An unset flag hid a bad status](bugs/sources/source-json-false-flag-hides-bad-status.md)
- [A good JSON header hid a bad quality](bugs/sources/source-json-header-quality-hides-bad.md)
- [A bad quality in a JSON header was ignored](bugs/sources/source-json-header-quality-is-ignored.md)
- [One entry in a header's list made all readings bad](bugs/sources/source-json-header-quality-list-makes-good-readings-bad.md)
- [A good code in a header's map hid the record's bad quality](bugs/sources/source-json-header-quality-map-hides-bad.md)
- [A bad status or structured quality in a JSON header was ignored](bugs/sources/source-json-header-status-or-object-is-ignored.md)
- [A map of numeric qualities was ignored](bugs/sources/source-json-numeric-quality-map-is-ignored.md)
- [A map of qualities did not reach a `values` object](bugs/sources/source-json-quality-map-beside-values.md)
- [A record's counter in `turbineData.id` was refused as a second machine](bugs/sources/source-json-record-id-is-taken-for-machine.md)
- [A sibling quality applied only to scalars](bugs/sources/source-json-sibling-quality-ignored-for-arrays.md)
- [With `time_field`, a tag took another tag's time](bugs/sources/source-json-value-takes-another-tags-time.md)
- [A version called `v` hid the header's time](bugs/sources/source-json-version-field-hides-header-time.md)
- [The truncated last number of a killed logger was saved](bugs/sources/source-killed-logger-truncates-last-number.md): **superseded** by [JSON has a declared mapping](bugs/sources/../../decisions/json-mapping.md).
- [Machines that only a nested object names entered one stream](bugs/sources/source-machine-object-mixes-machines.md)
- [A Modbus address that closed the connection removed its neighbours](bugs/sources/source-modbus-closed-connection-starves-neighbours.md)
- [Isolating a silent Modbus address paused its neighbours for 1.8 s](bugs/sources/source-modbus-isolating-an-address-pauses-others.md)
- [A late Modbus response gave registers the values of others](bugs/sources/source-modbus-late-response-answers-other-request.md)
- [One lost Modbus response slowed the polls for 10 s](bugs/sources/source-modbus-one-lost-response-gives-gaps-for-ten-seconds.md)
- [A Modbus server that closes after each response was always stale](bugs/sources/source-modbus-server-closing-after-each-response-is-stale.md)
- [A Modbus session that had written samples ended as a failure to connect](bugs/sources/source-modbus-session-with-samples-is-not-connected.md)
- [A silent Modbus address made the other values stale](bugs/sources/source-modbus-silent-address-makes-others-stale.md)
- [A Modbus server with one connection was stale most of the time](bugs/sources/source-modbus-single-connection-server-loses-readings.md)
- [A slow Modbus block stopped all channels for 11 s](bugs/sources/source-modbus-slow-block-makes-all-stale.md)
- [A reload made an MQTT device accept a changed unit](bugs/sources/source-mqtt-reload-accepts-changed-unit.md)
- [A reload let an MQTT channel move to another machine](bugs/sources/source-mqtt-reload-forgets-machine.md)
- [A topic ignored the decimal comma and quality codes of the others](bugs/sources/source-mqtt-topic-forgets-decimal-comma.md)
- [Two turbines entered one stream](bugs/sources/source-nested-turbine-field-mixes-machines.md)
- [One topic decided another's decimal mark](bugs/sources/source-one-comma-multiplies-mqtt-values.md)
- [One large integer made negative readings faults](bugs/sources/source-one-large-integer-faults-negatives.md)
- [`StatusCode` 0 was good in a column of OPC DA codes](bugs/sources/source-opc-da-bad-code-is-good-for-failed-tag.md)
- [The OPC DA code of an unlisted tag was ignored](bugs/sources/source-opc-da-code-of-unlisted-tag-is-ignored.md)
- [Constants were stale after each movement](bugs/sources/source-opcua-all-values-stale-after-each-movement.md)
- [An OPC UA tag that alternated between Bad and Good had no good sample](bugs/sources/source-opcua-alternating-status-has-no-good-sample.md)
- [The first value of a backlog after a bad status was fresh](bugs/sources/source-opcua-backlog-after-bad-status-is-fresh.md)
- [An OPC UA backlog of over 5 s looked fresh](bugs/sources/source-opcua-backlog-looks-fresh.md)
- [A Read from a server's cache confirmed a value up to the present](bugs/sources/source-opcua-cached-read-confirms-value.md)
- [An OPC UA node's changed unit was ignored](bugs/sources/source-opcua-changed-unit-is-ignored.md)
- [A changed unit was ignored in a channel with a scale](bugs/sources/source-opcua-changed-unit-with-scale.md)
- [A late change left held samples that it contradicted](bugs/sources/source-opcua-correction-misses-held-samples.md)
- [A tag with a heartbeat restarted the device at each movement](bugs/sources/source-opcua-heartbeat-tag-restarts-device.md)
- [A late tag removed a punctual tag's held samples](bugs/sources/source-opcua-late-tag-gives-other-tag-gaps.md)
- [Network jitter gave the constant tags of a punctual OPC UA server gaps](bugs/sources/source-opcua-network-jitter-gives-held-tags-gaps.md)
- [One late change left a tag stale for minutes](bugs/sources/source-opcua-one-late-change-leaves-tag-stale.md)
- [A server's limit on browse paths disabled the check of units](bugs/sources/source-opcua-operation-limit-skips-unit-check.md)
- [The device's Reads made a constant stale](bugs/sources/source-opcua-read-timestamps-leave-constant-stale.md)
- [A late reading that was amended got the present time](bugs/sources/source-opcua-repeated-timestamp-makes-late-value-current.md)
- [A replaced OPC UA timestamp was not marked](bugs/sources/source-opcua-replaced-timestamp-is-unmarked.md)
- [A second bad OPC UA status hid held samples from a late change](bugs/sources/source-opcua-second-bad-status-hides-held-samples.md)
- [A scan that a busy server missed was filled with held values](bugs/sources/source-opcua-second-missed-scan-is-filled.md)
- [One unreachable tag kept the others stale](bugs/sources/source-opcua-slow-read-makes-other-tags-stale.md)
- [One slow Read made all held tags stale](bugs/sources/source-opcua-slow-successful-read.md)
- [One bad status misdated all later samples of a late tag](bugs/sources/source-opcua-status-change-misdates-later-samples.md)
- [An OPC UA text forgot its decimal comma](bugs/sources/source-opcua-text-forgets-decimal-comma.md)
- [A second of bad statuses left a tag stale](bugs/sources/source-opcua-uncertain-status-leaves-tag-stale.md)
- [A value was held ahead of a backlog after a long stall](bugs/sources/source-opcua-value-held-ahead-of-backlog-after-stall.md)
- [A value was held over a scan that a sampling server had missed](bugs/sources/source-opcua-value-held-over-missed-scan.md)
- [A tag got the quality of its neighbour](bugs/sources/source-quality-of-neighbouring-column.md)
- [Reactive power was read as a quality](bugs/sources/source-reactive-power-read-as-quality.md)
- [A time of receipt replaced the timestamp](bugs/sources/source-receipt-time-overrides-timestamp.md)
- [A reload after the input's end left the newest readings without a live value](bugs/sources/source-reload-after-input-ends-leaves-no-live-value.md)
- [A reload skipped the check of units](bugs/sources/source-reload-skips-unit-check.md)
- [A reload tied an indexed address to another tag](bugs/sources/source-reload-swaps-indexed-tags.md)
- [An indexed address forgot its tag](bugs/sources/source-restart-forgets-indexed-tag.md)
- [Every tag got the first time column](bugs/sources/source-second-time-column-ignored.md)
- [A constant sensor name hid a second machine](bugs/sources/source-sensor-name-hides-second-machine.md)
- [A short row between spaces shifted its columns](bugs/sources/source-short-row-shifts-columns.md)
- [A column such as `Logger (V)` was refused as a second machine](bugs/sources/source-status-column-is-taken-for-second-machine.md)
- [A time in a tag was replaced by the time of arrival](bugs/sources/source-time-tag-replaced-by-arrival.md)
- [A change of type hid an excursion from a watch](bugs/sources/source-type-change-hides-excursion-from-watch.md)
- [An automatic change of type made a piped source stale for 15 s](bugs/sources/source-type-change-waits-for-backlog.md)
- [Input that had been read rightly was refused](bugs/sources/source-unambiguous-rows-are-refused.md)
- [`kph` and `mW` passed for m/s and kW](bugs/sources/source-unit-spelling-is-unchecked.md)
- [JSON with unrelated times, qualities or devices was refused](bugs/sources/source-unrelated-json-is-refused.md)
- [An HTTP status made all good readings bad](bugs/sources/source-unrelated-status-code-makes-readings-bad.md)
- [A late change disputed no held result of another channel list](bugs/sources/sources-edit-leaves-wrong-held-results.md)
- [A failed row was good if its error cell had a period](bugs/sources/sources-error-cell-with-period-is-good.md)
- [A column in mapping.fault was ignored](bugs/sources/sources-fault-column-ignored-with-quality-field.md)
- ["No error" and 0.0 counted as faults](bugs/sources/sources-good-error-cell-counts-as-fault.md)
- [A high result of 1 Hz was stale beside a slower input](bugs/sources/sources-high-result-stale-beside-slow-input.md)
- [A result kept a slow input's former value through an outage of MQTT](bugs/sources/sources-outage-hides-slow-input-change.md)
- [A restart lost a slow input that is read through another computed channel](bugs/sources/sources-restart-forgets-nested-slow-input.md)
- [A restart just after a slow input's sample lost that input](bugs/sources/sources-restart-forgets-recent-slow-input.md)
- [An export with a row number was refused](bugs/sources/sources-row-id-column-refuses-file.md)
- [A second restart lost a slow input](bugs/sources/sources-two-restarts-forget-slow-input.md)
- [A stop during a restart of the device dropped lines that it had read](bugs/sources/stop-during-restart-drops-read-lines.md)
- [Machines that only a column `id` told apart shared a channel](bugs/sources/table-id-column-mixes-machines.md)
- [Turbines with a number entered one stream](bugs/sources/two-turbines-by-number.md)
- [A failed reading, or another machine's, was good](bugs/sources/unread-status-or-id-is-ignored.md)
- [A date with midnight hid the time column](bugs/sources/user-date-column-with-midnight.md)
- [Two spellings of `fault_values` matched nothing](bugs/sources/user-fault-values-not-matched.md)
- [Empty cells were faults with `good_quality`](bugs/sources/user-good-quality-with-empty-cells.md)
- [An offset in minutes was read as hours](bugs/sources/user-offset-field-in-minutes.md)
- [A repeated file was stored twice after a change of type](bugs/sources/user-repeated-file-after-type-change.md)
- [One tag's code 192 made the others' `StatusCode` 0 a fault](bugs/sources/user-status-code-zero-after-192.md)
- [`1.250,375` was read as 1.250375](bugs/sources/user-thousands-with-three-decimals.md)
- [A truncated line absorbed all later rows](bugs/sources/user-truncated-line-drops-later-rows.md)
- [A zone in a column's name was ignored](bugs/sources/user-zone-in-column-name.md)

### Sparkplug

- [Under a label selector, the host lacked the downtime of a removed device](bugs/sparkplug/client-sparkplug-drops-removed-device-under-label-selector.md)
- [A publisher's first start replayed history back to another publisher's](bugs/sparkplug/client-sparkplug-first-start-replays-history.md)
- [One old sample held up its device's Sparkplug backfill](bugs/sparkplug/client-sparkplug-old-sample-blocks-backfill.md)
- [Sparkplug's backfill flooded a slow host again and again](bugs/sparkplug/consumer-sparkplug-backfill-repeats-without-end.md)
- [Sparkplug kept publishing a device that had left its label selector](bugs/sparkplug/consumer-sparkplug-publishes-unselected-device.md)
- [A restarted Sparkplug publisher never backfilled a removed device](bugs/sparkplug/consumer-sparkplug-restart-drops-removed-device.md)
- [A restarted Sparkplug publisher skipped the downtime of an added site](bugs/sparkplug/consumer-sparkplug-restart-skips-added-site.md)
- [A change of unit kept a channel's last missed sample from the host](bugs/sparkplug/consumer-sparkplug-unit-change-drops-last-sample.md)
- [A host missed the late change that had caused a dispute](bugs/sparkplug/device-sparkplug-misses-late-change.md)
- [A host got only the first of two late changes](bugs/sparkplug/sources-sparkplug-misses-second-late-change.md)
- [A Sparkplug host lacked a channel that was never live](bugs/sparkplug/sparkplug-omits-channel-that-was-never-live.md)
- [A Sparkplug host lacked the last samples of a removed channel](bugs/sparkplug/sparkplug-removed-channel-loses-last-samples.md)
- [A restart of the publisher lost the late change behind a dispute](bugs/sparkplug/sparkplug-restart-forgets-late-change.md)
- [Each restart of the Sparkplug publisher left a hole at the host](bugs/sparkplug/sparkplug-restart-loses-downtime.md)
- [A restore left a hole at a Sparkplug host](bugs/sparkplug/sparkplug-restore-drops-host-backfill.md)
- [A Sparkplug host got no backfill of a channel that fell silent in an outage](bugs/sparkplug/sparkplug-silent-channel-of-fresh-device-loses-outage.md)
- [A Sparkplug host lacked a removed channel of a stale device](bugs/sparkplug/sparkplug-stale-device-omits-removed-channel.md)
- [The search for tails sent live samples again as historical ones](bugs/sparkplug/tail-search-repeats-live-samples.md)
