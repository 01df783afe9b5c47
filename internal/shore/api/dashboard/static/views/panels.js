import { getView } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { AlarmsView } from "./alarms.js";
import { AnnouncementPanel } from "./announcements.js";
import { Cards } from "./cards.js";
import { ChannelPanel } from "./channels.js";
import { ChartPanel } from "./chart.js";
import { CostsView } from "./costs.js";
import { SitePanel } from "./fleet.js";
import { FleetCards } from "./fleet_cards.js";
import { HealthView } from "./health.js";
import { HealthCards } from "./health_cards.js";
import { JournalPanel } from "./journal.js";
import { RulesView } from "./rules.js";
import { ShiftSummary } from "./shift_summary.js";
import { MAX_LARGE_COUNT, TilePanel } from "./tiles.js";
import { TrendView } from "./trend.js";

/** @import {ComponentChildren} from "preact" */
/** @import {AlarmCommands} from "../state/alarm_commands.js" */
/** @import {AlarmScope} from "../state/alarm_scope.js" */
/** @import {Session} from "../state/session.js" */

/**
 * @param {Session} session
 * @param {AlarmScope} scope
 * @param {AlarmCommands} commands
 * @returns {ComponentChildren} The panels of the present view.
 */
export function renderPanels(session, scope, commands) {
  const { fleet, siteList, shownAlarms: totals, nowMs } = session;
  const [site, list, journal, rules] = [
    session.site.current,
    scope.list.current,
    scope.journal.current,
    scope.rules.current,
  ];
  const canControl = scope.operableSites.size > 0;
  /** @type {(isCompact: boolean) => ComponentChildren} */
  const renderAlarms = (isCompact) =>
    list && h(AlarmsView, { scope, list, commands, canControl, nowMs, totals, isCompact });
  switch (getView()) {
    case "fleet":
      return (
        fleet.isLoaded && [
          h(FleetCards, { rows: siteList.matches, siteCount: fleet.rows.length }),
          h(SitePanel, { session }),
          renderAlarms(true),
        ]
      );
    case "alarms":
      return renderAlarms(false);
    case "journal":
      return journal && [h(JournalPanel, { journal, nowMs }), h(ShiftSummary, { journal, totals })];
    case "rules":
      return rules && h(RulesView, { rules });
    case "trend":
      return site && h(TrendView, { site });
    case "health":
      return (
        site && [
          h(HealthCards, { site }),
          h(HealthView, { health: site.health, nowMs }),
          h(AnnouncementPanel, { site }),
        ]
      );
    case "costs":
      return site && h(CostsView, { site });
    default:
      return (
        site && [
          h(Cards, { site, alarms: totals }),
          h(TilePanel, { site }),
          h(ChartPanel, { site }),
          // The turbines of a large site, and a table, need the whole column.
          site.turbines.length <= MAX_LARGE_COUNT && !site.farm.table.current && renderAlarms(true),
          h(ChannelPanel, { site, scope, canControl }),
        ]
      );
  }
}
