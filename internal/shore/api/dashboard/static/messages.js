// The JSON form of the twinsync.v1 messages, limited to the fields that the dashboard reads.
// A Timestamp is RFC 3339 text, a Duration is text such as "1.250s", and a 64-bit integer is text.

/**
 * @typedef {object} Reading
 * @property {number} [value]
 * @property {string} [intValue]
 * @property {number} bound
 * @property {string} [timeResolution] How far the reading's own time can be from the stated one.
 * @property {boolean} [timeEstimated] The device had not measured its clock.
 * @property {"QUALITY_GOOD" | "QUALITY_SENSOR_FAULT" | "QUALITY_NO_DATA"} quality
 *
 * @typedef {Reading & {time: string}} Sample
 * @typedef {Reading & {stream: string, nominalBound: number, asOf?: string, age?: string, stale: boolean,
 *   unit: string, priority: string, staleAfter: string, shed: boolean, decimated: boolean}} Value
 * @typedef {{value: number | string, bound: number | string}} Estimate An infinity is text.
 * @typedef {{sum?: Estimate, unit: string, memberCount: number, maxAge?: string, freshFor?: string,
 *   badMembers: string[], widenedCount: number, decimated: boolean}} Aggregate
 * @typedef {{device: string, widenedCount: number, decimatedCount: number, badCount: number,
 *   freshCount: number, staleCount: number,
 *   highLag?: string, maxAge?: string, freshFor: string, highFreshFor?: string}} DeviceOverview
 * @typedef {{device: string, state: string, problems: string[], lastHeard?: string, channelList: string,
 *   channelCount: number, bitsPerSecond: string, version: string, clockSkew?: string, spoolFillPercent: number,
 *   rowsPending: string, rowsLost: string, correctedSamples: string}} DeviceHealth
 * @typedef {{age: string, deviceCount: string, capacityKbps: string, sendKbps: string, liveKbps: string,
 *   backfillPending: string, spoolLost: string}} GatewayTotals
 * @typedef {{replica: {node: string, role: string, ready: boolean, reason: string}, time?: string, epoch: string,
 *   deviceCount: number, lanes: {priority: string, decimated: number, shed: number}[], gateways: {age: string}[],
 *   gatewayTotals?: GatewayTotals}} SiteStatus
 * @typedef {{from: string, to: string, reason: string, uncertain?: boolean}} Gap
 * @typedef {{unit: string, timeResolution?: string, samples: Sample[], gaps: Gap[]}} SampleSeries
 * @typedef {{from: string, to: string, mean?: Estimate, minimum?: Estimate, maximum?: Estimate,
 *   meanStatus: string, badCount: string, completeness: number, timeResolution?: string,
 *   timeEstimated?: boolean}} HistoryWindow
 * @typedef {{unit: string, kind: string, timeResolution?: string, windows: HistoryWindow[]}} WindowSeries
 * @typedef {{sequence: string, effectiveTime: string, kind: string, device: string, priority: string, newLevel: number,
 *   reason: string, decision: number,
 *   changes: {channel: string, oldBound: number, newBound: number}[]}} Announcement
 * @typedef {{first: Announcement, lastTime: string, devices: string[], changesDiffer?: boolean,
 *   members: {sequence: string, effectiveTime: string}[]}} Decision
 * @typedef {{name: string, urls: string[]}} Placement
 *
 * @typedef {{channel: string, unit: string, bound: number, bitsPerSecond: number, share: number,
 *   doublingSaving: number}} ChannelCost
 * @typedef {object} Replies The reply of each method.
 * @property {{sites: Placement[]}} ListSites
 * @property {{sites: SiteStatus[]}} GetStatus
 * @property {{devices: DeviceOverview[]}} GetOverview
 * @property {{values: Value[]}} GetValues
 * @property {{channels: ChannelCost[], deviceCount: number, from?: string, to?: string,
 *   unmeasuredChannels: string[]}} GetChannelCosts
 * @property {Aggregate} GetAggregate
 * @property {{series: SampleSeries[], nextPageToken: string}} GetHistory
 * @property {{series: WindowSeries[]}} GetWindows
 * @property {{devices: DeviceHealth[], gateways: {gateway: string, reporting: boolean}[]}} GetFleetHealth
 * @property {{announcements: Announcement[], nextPageToken: string}} ListAnnouncements
 * @property {{decisions: Decision[]}} ListDecisions
 * @property {{alarms: import("./alarms.js").Alarm[], totalCount: number, unfilteredCount: number,
 *   unacknowledgedCount: number}} ListAlarms
 * @property {{alarmCount: number, unacknowledgedCount: number}} UpdateAlarms
 */

/**
 * @param {string} duration
 * @returns {number} Milliseconds.
 */
export function parseDuration(duration) {
  return Number(`${duration.slice(0, -1)}e3`);
}

/**
 * @param {number} timeMs
 * @returns {string}
 */
export function toTimestamp(timeMs) {
  return new Date(timeMs).toISOString();
}

/**
 * @param {string} name An enum value, such as GAP_REASON_NO_DATA.
 * @returns {string} Its words without the enum's name, such as "no data".
 */
export function describeEnum(name) {
  return name
    .replace(/^(ALARM_STATE|ANNOUNCEMENT_KIND|CAUSE|CONNECTION_STATE|GAP_REASON|PRIORITY|QUALITY|REASON|SEVERITY)_/, "")
    .replaceAll("_", " ")
    .toLowerCase();
}
