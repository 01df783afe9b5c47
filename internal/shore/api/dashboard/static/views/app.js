import { getView } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { ActionDialog } from "./action_dialog.js";
import { DemoControls, Notices } from "./footer.js";
import { Header, Logo } from "./header.js";
import { renderPanels } from "./panels.js";
import { StatusBar } from "./status_bar.js";

/** @import {ComponentChildren} from "preact" */
/** @import {AppState} from "../state/app.js" */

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
 * @param {{app: AppState}} props
 * @returns {ComponentChildren}
 */
export function App({ app }) {
  const { session, commands } = app;
  if (!session) {
    return h(SignIn, { app });
  }
  const scope = session.alarms.current;
  const panels = scope && renderPanels(session, scope, commands);
  return h(
    "div",
    { id: "dashboard" },
    h(Header, { session, onSignOut: () => void app.endSession() }),
    h(StatusBar, { session }),
    h("main", scope ? { key: `${scope.site}/${getView()}`, id: "panels", "data-view": getView() } : null, panels),
    scope?.draft && h(ActionDialog, { scope, draft: scope.draft, commands, nowMs: session.nowMs }),
    h(Notices, { commands, pool: session.pool }),
    session.demo && h(DemoControls, { demo: session.demo }),
  );
}
