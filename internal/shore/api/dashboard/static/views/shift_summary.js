import { describeError } from "../api/node_pool.js";
import { SEVERITIES, describeEnum, parseTimestamp } from "../api/wire.js";
import { formatEnd, formatMinute, formatNames, formatNumber, joinParts } from "../base/format.js";
import { escapeName } from "../state/alarm_search.js";
import { countActiveAlarms } from "../state/alarm_state.js";
import { sumTerms } from "../state/fleet_totals.js";
import { getKindChoice } from "../state/journal.js";
import { getParameter, navigate, selectStream, setParameters } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { SeverityChip, StatusLine, describeOmittedSites } from "./controls.js";

/** @import {AlarmEventCount, OutOfService} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {AlarmTotals} from "../state/fleet_totals.js" */
/** @import {Journal, JournalReply} from "../state/journal.js" */

/** @type {(counts: AlarmEventCount[]) => string} */
const formatSum = (counts) => formatNumber(sumTerms(counts, ({ count }) => Number(count)));

/**
 * @param {string} id
 * @param {string} title
 * @param {ComponentChildren[][]} items The parts of each line.
 * @returns {ComponentChildren}
 */
function renderSection(id, title, items) {
  const lines = items.length > 0 ? items : [[h("span", { class: "muted" }, "None")]];
  return [
    h("h2", null, title),
    h(
      "ul",
      { id },
      lines.map((parts) => h("li", null, parts)),
    ),
  ];
}

/**
 * @param {AlarmEventCount[]} counts
 * @returns {ComponentChildren[][]} What each token has done.
 */
function listAuthors(counts) {
  return [...new Set(counts.map(({ token }) => token))]
    .filter(Boolean)
    .sort()
    .map((token) => {
      const own = counts.filter((count) => count.token === token);
      const actions = [...new Set(own.map(({ kind }) => kind))].map(
        (kind) => `${formatSum(own.filter((count) => count.kind === kind))} ${describeEnum(kind)}`,
      );
      const onClick = () => setParameters({ journal: escapeName(token), events: "Commands" });
      return [h("span", null, h("button", { class: "link", onClick }, token), h("small", null, actions.join(", ")))];
    });
}

/**
 * @param {JournalReply} reply
 * @returns {ComponentChildren}
 */
function renderPeriod({ counts, frequentAlarms, restoredSites }) {
  const raises = counts.filter(({ kind }) => kind === "ALARM_EVENT_KIND_RAISED");
  const severities = SEVERITIES.toReversed().map((severity) => [
    h(SeverityChip, { severity }),
    h("b", null, formatSum(raises.filter((count) => describeEnum(count.severity) === severity))),
  ]);
  const frequent = frequentAlarms.map(({ rule, stream, raiseCount }) => {
    const name = stream.replaceAll("/*", "");
    const onClick = () => setParameters({ journal: `${escapeName(rule)} ${name}` });
    const button = h("button", { class: "link", onClick }, rule, h("small", null, name));
    return [button, h("b", null, formatNumber(raiseCount))];
  });
  const restored = restoredSites.length > 0 && `Restored, so events can be lost: ${formatNames(restoredSites, 5)}`;
  return [
    restored && h("p", { id: "shift-restored", class: "notice" }, restored),
    renderSection("shift-raises", "Raised", severities),
    renderSection("shift-authors", "Commands", listAuthors(counts)),
    renderSection("shift-frequent", "Raised most often", frequent),
  ];
}

/**
 * @param {OutOfService} entry
 * @returns {ComponentChildren[]}
 */
function renderOutOfService({ site, device, until, token, comment }) {
  const button = h("button", { class: "link", onClick: () => selectStream({ site, device }) }, `${site}/${device}`);
  const details = `until ${formatEnd(parseTimestamp(until))}, by ${token}: ${comment}`;
  return [h("span", null, button, h("small", null, details))];
}

/**
 * @param {Journal} journal
 * @param {AlarmTotals} totals
 * @returns {ComponentChildren}
 */
function renderStanding({ standing: { reply, error } }, totals) {
  /** @type {[label: string, filter: string, count: number][]} */
  const counters = [
    ["Active", "active", countActiveAlarms(totals).count],
    ["Unacknowledged", "unacknowledged", totals.unacknowledgedCount],
    ["Undetermined", "undetermined", totals.undeterminedCount],
    ["Silenced", "shelved,suppressed,out_of_service", totals.silencedCount],
  ];
  const items = counters.map(([label, alarms, count]) => [
    h("button", { class: "link", onClick: () => navigate({ view: "alarms", alarms }) }, label),
    h("b", null, totals.unknownSites.length === totals.siteCount ? "?" : formatNumber(count)),
  ]);
  const unknown = totals.unknownSites.length > 0 && `Last known for ${formatNames(totals.unknownSites, 3)}`;
  const problem = error ? describeError(error) : describeOmittedSites(reply?.unavailableSites);
  return [
    renderSection("shift-standing", "Alarms now", items),
    h("p", { class: "error" }, unknown),
    reply && renderSection("shift-service", "Out of service now", reply.outOfService.map(renderOutOfService)),
    h("p", { class: "error" }, problem),
  ];
}

/**
 * @param {{journal: Journal, totals: AlarmTotals}} props
 * @returns {ComponentChildren}
 */
export function ShiftSummary({ journal, totals }) {
  const { reply } = journal.summary.current ?? {};
  const isFiltered = getKindChoice() !== "" || getParameter("journal") !== undefined;
  const period = reply && `${formatMinute(reply.fromMs)} to ${formatMinute(reply.toMs)}`;
  const heading = h(StatusLine, { parts: [["shift-period", joinParts([isFiltered && "filtered", period], ", ")]] });
  return h(
    "section",
    { id: "shift", class: "panel" },
    h("div", { class: "toolbar" }, h("h3", null, "Shift"), heading),
    h(
      "div",
      { class: "scroll" },
      renderStanding(journal, totals),
      h("p", { class: "error" }, describeOmittedSites(reply?.unavailableSites)),
      reply && renderPeriod(reply),
    ),
  );
}
