import { AlarmCommands } from "./alarm_commands.js";
import { NodePool, describeError, hasCode } from "./api.js";
import { Chart } from "./chart.js";
import { Demo } from "./demo.js";
import { KeyedChildren, getElement, getTypedElement, setAttribute, setBadge, setText } from "./dom.js";
import { Poller, pollerEvents } from "./poller.js";
import { bindInput, getParameter, setParameter } from "./route.js";
import { SiteView } from "./site.js";
import { TimeRange } from "./time_range.js";
import { Trend } from "./trend.js";

/** @import {HistoryViews} from "./site.js" */

const TOKEN_KEY = "twinsync-token";
const RENDER_INTERVAL_MS = 200;
const SITES_INTERVAL_MS = 2000;
const SETTINGS_TIMEOUT_MS = 3000;
const LOOPBACK_HOSTS = ["localhost", "127.0.0.1", "[::1]"];

/**
 * A node's plain HTTP URL is on its loopback interface. Behind a proxy it would be the user's own.
 * @param {string[]} urls
 * @returns {string[]}
 */
function selectReachableUrls(urls) {
  const reachable = urls.filter((url) => url.startsWith("https:") || LOOPBACK_HOSTS.includes(location.hostname));
  // Equal origins must compare equal, whatever the letter case of a host in the plan.
  return reachable.length > 0 ? reachable.map((url) => new URL(url).origin) : [location.origin];
}

/**
 * Shows the panels whose data-view is the selected view.
 * @returns {string} Its name.
 */
function renderViews() {
  const buttons = [...getElement("views").querySelectorAll("button")];
  const selected = buttons.find(({ value }) => value === getParameter("view")) ?? buttons[0];
  for (const button of buttons) {
    setAttribute(button, "aria-pressed", String(button === selected));
    button.onclick = () => setParameter("view", button.value);
  }
  for (const panel of getElement("panels").querySelectorAll("section[data-view]")) {
    panel.toggleAttribute("hidden", panel.getAttribute("data-view") !== selected.value);
  }
  return selected.value;
}

/** The page from sign-in to sign-out: the selection of a site, and the render loop. */
class Dashboard {
  #siteSelect = getTypedElement("site", HTMLSelectElement);
  #siteOptions = new KeyedChildren(this.#siteSelect, (name) => new Option(name, name));
  #listeners = new AbortController();
  /** @type {SiteView | undefined} */
  #view;
  #pool;
  #demo;
  #historyViews;
  #commands;
  #onSignOut;
  #sites;
  #renderTimer;

  /**
   * @param {NodePool} pool
   * @param {string} demoUrl
   * @param {HistoryViews} historyViews
   * @param {AlarmCommands} commands
   * @param {(reason: string) => void} onSignOut
   */
  constructor(pool, demoUrl, historyViews, commands, onSignOut) {
    this.#pool = pool;
    this.#historyViews = historyViews;
    this.#commands = commands;
    this.#onSignOut = onSignOut;
    this.#demo = demoUrl === "" ? undefined : new Demo(demoUrl, pool.token);
    this.#sites = new Poller(() => pool.call("ListSites", {}), SITES_INTERVAL_MS);
    this.#siteSelect.onchange = () => {
      setParameter("site", this.#siteSelect.value);
      setParameter("device");
      setParameter("trend");
    };
    getElement("sign-out").onclick = () => this.#signOut("");
    // Rendering follows the clock, not replies, so that values turn stale when none arrive.
    this.#renderTimer = setInterval(() => this.#render(), RENDER_INTERVAL_MS);
    const { signal } = this.#listeners;
    pollerEvents.addEventListener("firstreply", () => this.#render(), { signal });
    for (const type of ["visibilitychange", "click", "keyup"]) {
      document.addEventListener(type, () => this.#render(), { signal });
    }
    this.#render();
  }

  /**
   * It loads no page, because the node that served this one may be down.
   * @param {string} reason
   * @returns {void}
   */
  #signOut(reason) {
    clearInterval(this.#renderTimer);
    this.#listeners.abort();
    this.#sites.stop();
    this.#closeView();
    this.#onSignOut(reason);
  }

  /** @returns {void} */
  #closeView() {
    this.#view?.stop();
    this.#view = undefined;
    this.#historyViews.chart.render(undefined, "");
    this.#historyViews.trend.render(undefined);
    getElement("panels").hidden = true;
  }

  /** @returns {void} */
  #render() {
    const { reply, error } = this.#sites;
    if (hasCode(error, "unauthenticated")) {
      return this.#signOut(describeError(error));
    }
    const site = getParameter("site") ?? this.#view?.site ?? reply?.sites[0]?.name;
    const placement = reply?.sites.find(({ name }) => name === site);
    this.#siteOptions.update(reply?.sites.map(({ name }) => name) ?? []);
    if (!reply || !placement) {
      this.#closeView();
      getElement("alarm").hidden = !reply && !error;
      if (this.#siteSelect.selectedIndex >= 0) {
        this.#siteSelect.selectedIndex = -1;
      }
      const problem = site === undefined ? "This token has access to no site." : `This token has no site "${site}".`;
      setBadge(getElement("connection"), "stale", reply ? "No site" : "Connecting");
      return setText(getElement("alarm"), reply ? problem : `Cannot list the sites: ${describeError(error)}.`);
    }
    getElement("panels").hidden = false;
    const urls = selectReachableUrls(placement.urls);
    // Any node forwards, so the one that served the page remains the last resort.
    this.#pool.urls = [...new Set([...urls, location.origin])];
    if (this.#view?.site !== placement.name) {
      this.#view?.stop();
      this.#view = new SiteView(this.#pool, placement.name, this.#commands);
      this.#siteSelect.value = placement.name;
    }
    this.#view.replicas.setUrls(urls);
    this.#view.render(renderViews(), this.#historyViews, this.#demo);
    this.#demo?.render();
  }
}

/**
 * @param {string} reason Why the previous token ended, or empty.
 * @returns {Promise<string>}
 */
function promptForToken(reason) {
  const input = getTypedElement("token", HTMLInputElement);
  const form = getElement("sign-in");
  form.hidden = false;
  setText(getElement("sign-in-error"), reason);
  input.focus();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      form.hidden = true;
      resolve(input.value.trim());
      input.value = "";
    };
  });
}

/**
 * @param {AbortSignal} [signal]
 * @returns {Promise<string>} It is empty outside the demo, and changes when the demo restarts.
 */
async function fetchDemoUrl(signal) {
  return (await (await fetch("settings.json", { signal })).json()).demoUrl;
}

// Opening a URL with another token changes only the fragment, which does not load the page again.
addEventListener("hashchange", () => getParameter("token") && location.reload());
let token = getParameter("token") ?? sessionStorage.getItem(TOKEN_KEY);
// The token must not remain in the address bar or in a bookmark.
setParameter("token");
let demoUrl = await fetchDemoUrl();
token ??= await promptForToken("");
for (const [id, name] of /** @type {const} */ ([
  ["device-search", "filter"],
  ["channel-search", "search"],
  ["health-search", "health"],
  ["alarm-search", "alarms"],
])) {
  bindInput(getTypedElement(id, HTMLInputElement), name);
}
for (const name of /** @type {const} */ (["power", "colour"])) {
  const select = getTypedElement(`${name}-channel`, HTMLSelectElement);
  select.oninput = () => setParameter(name, select.value);
}
const range = new TimeRange();
const historyViews = { range, chart: new Chart(range), trend: new Trend(range) };
const commands = new AlarmCommands(new NodePool([location.origin], token));
for (let urls = [location.origin]; ; ) {
  const pool = new NodePool(urls, token);
  commands.setPool(pool);
  sessionStorage.setItem(TOKEN_KEY, token);
  getElement("dashboard").hidden = false;
  /** @type {string} */
  const reason = await new Promise((resolve) => new Dashboard(pool, demoUrl, historyViews, commands, resolve));
  sessionStorage.removeItem(TOKEN_KEY);
  getElement("dashboard").hidden = true;
  urls = pool.urls;
  token = await promptForToken(reason);
  if (demoUrl !== "") {
    // The node that served the page can be down.
    demoUrl = await fetchDemoUrl(AbortSignal.timeout(SETTINGS_TIMEOUT_MS)).catch(() => demoUrl);
  }
}
