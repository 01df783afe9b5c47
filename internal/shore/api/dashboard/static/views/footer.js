import { h } from "../third_party/preact/preact.mjs";

/** @import {ComponentChildren} from "preact" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {AlarmCommands} from "../state/alarm_commands.js" */
/** @import {Demo} from "../state/demo.js" */

const DEMO_ACTIONS = { storm: "Storm", rain_fade: "Rain fade", link_cut: "Cut link", leader_kill: "Kill leader" };

/**
 * @param {{commands: AlarmCommands, pool: NodePool}} props
 * @returns {ComponentChildren}
 */
export function Notices({ commands, pool }) {
  const items = [...commands.notices].map(([id, { text, outage, failed }]) =>
    h(
      "li",
      { key: id },
      h("span", { class: "error" }, outage ? `${text} (${outage})` : text),
      failed?.token === pool.token &&
        h("button", { class: "retry", onClick: () => commands.attempt(pool, failed) }, "Try again"),
      h("button", { class: "dismiss", onClick: () => commands.notices.delete(id) }, "Dismiss"),
    ),
  );
  return h("ul", { id: "alarm-notices", role: "status" }, items);
}

/**
 * @param {{demo: Demo}} props
 * @returns {ComponentChildren}
 */
export function DemoControls({ demo }) {
  const buttons = Object.entries(DEMO_ACTIONS).map(([name, label]) => {
    const seconds = demo.getRemainingSeconds(name);
    const onClick = () => demo.startAction(name);
    return h("button", { name, disabled: seconds > 0, onClick }, seconds > 0 ? `${label} ${seconds} s` : label);
  });
  return h(
    "div",
    { id: "demo" },
    h("span", { class: "muted" }, "Simulated demo"),
    buttons,
    h("span", { id: "demo-error", class: "error", role: "alert" }, demo.error),
  );
}
