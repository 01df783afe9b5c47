// @ts-check
// Decodes one base64 Sparkplug B payload per input line with sparkplug-payload, and prints one
// line for each payload and each metric.
"use strict";

const fs = require("node:fs");
const sparkplug = require("sparkplug-payload").get("spBv1.0");

for (const line of fs.readFileSync(0, "utf8").trim().split("\n")) {
  const payload = sparkplug?.decodePayload(Buffer.from(line, "base64"));
  console.log(`${payload?.timestamp} ${payload?.seq ?? -1}`);
  for (const metric of payload?.metrics ?? []) {
    const properties = Object.entries(metric.properties ?? {}).map(([key, { type, value }]) => ` ${key}=${type}:${value}`);
    // The package returns a negative Int64 as unsigned, also one that it encoded itself.
    const value = metric.type === "Int64" && metric.value !== null ? BigInt.asIntN(64, BigInt(`${metric.value}`)) : metric.value;
    if (metric.isHistorical) {
      properties.push(" historical");
    }
    console.log(`${metric.name ?? ""} ${metric.alias ?? 0} ${metric.timestamp} ${metric.type}:${value}${properties.join("")}`);
  }
}
