// The page has three layers. api/ calls the twins. state/ polls and derives what is shown, without the DOM. views/ and
// plots/ render that state, and call its methods.

import { AppState } from "./state/app.js";
import { stateEvents } from "./state/changes.js";
import { getParameter } from "./state/route.js";
import { h, render } from "./third_party/preact/preact.mjs";
import { App } from "./views/app.js";
import { getTitle } from "./views/status_bar.js";

const RENDER_INTERVAL_MS = 200;

const app = new AppState();
await app.start();
let isRenderQueued = false;

/** @returns {void} */
function renderPage() {
  isRenderQueued = false;
  app.update();
  const title = getTitle(app.session);
  if (document.title !== title) {
    document.title = title;
  }
  render(h(App, { app }), /** @type {HTMLElement} */ (document.getElementById("app")));
}

/** @returns {void} */
function queueRender() {
  if (!isRenderQueued) {
    isRenderQueued = true;
    queueMicrotask(renderPage);
  }
}

// Rendering follows the clock, not replies, so that values turn stale when none arrive.
setInterval(renderPage, RENDER_INTERVAL_MS);
stateEvents.addEventListener("change", queueRender);
for (const type of ["visibilitychange", "click", "input", "submit"]) {
  document.addEventListener(type, queueRender);
}
// Opening a URL with another token changes only the fragment, which does not load the page again.
addEventListener("hashchange", () => (getParameter("token") ? location.reload() : queueRender()));
renderPage();
