import { getView } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { AlarmsView } from "./alarms.js";
import { AnnouncementPanel } from "./announcements.js";
import { Cards } from "./cards.js";
import { ChannelPanel } from "./channels.js";
import { ChartPanel } from "./chart.js";
import { CostsView } from "./costs.js";
import { DemoControls, Notices } from "./footer.js";
import { Header, Logo } from "./header.js";
import { HealthView } from "./health.js";
import { StatusBar } from "./status_bar.js";
import { TilePanel } from "./tiles.js";
import { TrendView } from "./trend.js";

/** @import {ComponentChildren} from "preact" */
/** @import {AppState} from "../state/app.js" */
/** @import {SiteState} from "../state/site.js" */

/** @type {(input: HTMLInputElement | null) => void} */
const focusInput = (input) => input?.focus();

/**
 * @param {{app: AppState}} props
 * @returns {ComponentChildren}
 */
function SignIn({ app }) {
  /** @type {(event: Event) => void} */
  const onSubmit = (event) => {
    event.preventDefault();
    void app.signIn(String(new FormData(/** @type {HTMLFormElement} */ (event.currentTarget)).get("token")).trim());
  };
  return h(
    "form",
    { id: "sign-in", class: "panel", onSubmit },
    h(Logo, null),
    app.hasProvider &&
      h("button", { id: "use-provider", type: "button", onClick: () => app.signInAtProvider() }, "Use your account"),
    h("label", { for: "token" }, "API token"),
    h("input", {
      id: "token",
      name: "token",
      type: "password",
      required: true,
      pattern: String.raw`\s*[!-~]+\s*`,
      title: "A token is ASCII text without spaces.",
      autocomplete: "off",
      ref: focusInput,
    }),
    h("button", null, "Sign in"),
    h("p", { id: "sign-in-error", class: "error", role: "alert" }, app.signOutReason),
  );
}

/**
 * @param {AppState} app
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
function renderView({ session, commands }, site) {
  const [list, canControl] = [site.alarms.current, Boolean(session?.sites.reply?.sites.some(({ name, role }) => name === site.name && role !== "read"))];
  switch (getView()) {
    case "trend":
      return h(TrendView, { site });
    case "alarms":
      return list && h(AlarmsView, { site, list, commands, canControl });
    case "health":
      return h(HealthView, { health: site.health });
    case "costs":
      return h(CostsView, { site });
    default:
      return [
        h(Cards, { site }),
        h(TilePanel, { site }),
        h(ChartPanel, { site }),
        h(AnnouncementPanel, { site }),
        h(ChannelPanel, { farm: site.farm }),
      ];
  }
}

/**
 * @param {{app: AppState}} props
 * @returns {ComponentChildren}
 */
export function App({ app }) {
  const { session, commands } = app;
  if (!session) {
    return h(SignIn, { app });
  }
  const site = session.site.current;
  return h(
    "div",
    { id: "dashboard" },
    h(Header, { session, onSignOut: () => void app.endSession() }),
    h(StatusBar, { session }),
    site ? h("main", { key: site.name, id: "panels", "data-view": getView() }, renderView(app, site)) : h("main", null),
    h(Notices, { commands, pool: session.pool }),
    session.demo && h(DemoControls, { demo: session.demo }),
  );
}
