// Conversions of the API's JSON. A Timestamp is RFC 3339 text, a Duration is text such as "1.250s", and a 64-bit
// integer is text. The types in "#messages" are generated from the protobuf files.

/** The results of describeEnum for a Severity, in ascending order. */
export const SEVERITIES = ["low", "medium", "high", "critical"];

const ENUM_PREFIX = new RegExp(
  "^(ALARM_EVENT_KIND|ALARM_STATE|ANNOUNCEMENT_KIND|CAUSE|CONNECTION_STATE|GAP_REASON|LINK_STATE|PRIORITY|QUALITY|" +
    "REASON|SEVERITY)_",
);

/**
 * @param {string} [duration]
 * @returns {number} Milliseconds, or 0 if duration is absent.
 */
export function parseDuration(duration = "0s") {
  return Number(`${duration.slice(0, -1)}e3`);
}

/**
 * @param {number} durationMs
 * @returns {string}
 */
export function toDuration(durationMs) {
  return `${(durationMs / 1000).toFixed(3)}s`;
}

/**
 * @param {string} [timestamp]
 * @returns {number} Unix milliseconds, or NaN if timestamp is absent.
 */
export function parseTimestamp(timestamp = "") {
  return Date.parse(timestamp);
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
  return name.replace(ENUM_PREFIX, "").replaceAll("_", " ").toLowerCase();
}

/**
 * @param {string} stream
 * @returns {{site: string, device: string, channel: string}}
 */
export function splitStream(stream) {
  const [site, device, channel] = stream.split("/");
  return { site, device, channel };
}
