import { describeError } from "../api/node_pool.js";
import { describeEnum, parseDuration } from "../api/wire.js";
import { formatMatchCount, joinParts } from "../base/format.js";
import { escapeName } from "../state/alarm_search.js";
import { navigate } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { SearchField, SeverityChip, StatusLine, describeOmittedSites } from "./controls.js";
import { StableTable, renderCell, renderRemovedRow } from "./stable_table.js";

/** @import {AlarmRule} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {RuleList} from "../state/rules.js" */

const TITLES = ["Site", "Rule", "Severity", "Condition", "Message", "Settings", "Streams", "Source"];

/**
 * @param {AlarmRule} rule
 * @returns {ComponentChildren}
 */
function renderRow({ site, name, severity, condition, message, streamCount, planned, ...settings }) {
  const [onDelayMs, offDelayMs] = [parseDuration(settings.onDelay), parseDuration(settings.offDelay)];
  const details = [
    onDelayMs > 0 && `on delay ${onDelayMs / 1000} s`,
    offDelayMs > 0 && `off delay ${offDelayMs / 1000} s`,
    settings.deadband > 0 && `deadband ${settings.deadband}`,
    settings.requireMeasured && "measured values only",
  ];
  const onClick = () => navigate({ site, view: "alarms", alarms: escapeName(name) });
  return h(
    "tr",
    null,
    renderCell(site),
    renderCell(h("button", { class: "link", title: "Show its alarms", onClick }, name)),
    renderCell(h(SeverityChip, { severity: describeEnum(severity) })),
    renderCell(condition),
    renderCell(message),
    renderCell(joinParts(details, ", ")),
    renderCell(streamCount || h("span", { class: "warning", title: "It cannot fire at present." }, "none"), "number"),
    renderCell(planned ? "plan" : "API"),
  );
}

/**
 * @param {{rules: RuleList}} props
 * @returns {ComponentChildren}
 */
export function RulesView({ rules: { poller, order, ruleByKey } }) {
  const { reply, error } = poller;
  const problem = error ? describeError(error) : describeOmittedSites(reply?.unavailableSites);
  return h(
    "section",
    { id: "rules", class: "panel wide" },
    h(
      "div",
      { class: "toolbar" },
      h("h3", null, "Alarm rules"),
      h(StatusLine, {
        parts: [
          ["rule-problem", problem, "error"],
          ["rule-count", reply && formatMatchCount(ruleByKey.size, reply.rules.length, "rule")],
        ],
      }),
      h(SearchField, { id: "rule-search", parameter: "rules", label: "Filter rules", placeholder: "Filter rules" }),
    ),
    h(StableTable, {
      id: "rule-rows",
      order,
      followsOrder: true,
      headings: TITLES.map((title) => h("th", { class: title === "Streams" ? "number" : "" }, title)),
      renderRow: (key) => {
        const rule = ruleByKey.get(key);
        return rule ? renderRow(rule) : renderRemovedRow(key);
      },
    }),
  );
}
