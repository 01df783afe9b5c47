import { NodePool, describeError, hasCode } from "./api.js";
import { Chart } from "./chart.js";
import { Demo } from "./demo.js";
import { KeyedChildren, getElement, getTypedElement, setBadge, setText } from "./dom.js";
import { Poller, pollerEvents } from "./poller.js";
import { getParameter, setParameter } from "./route.js";
import { SiteView } from "./site.js";

const TOKEN_KEY = "twinsync-token";
const RENDER_INTERVAL_MS = 200;
const SITES_INTERVAL_MS = 2000;
const LOOPBACK_HOSTS = ["localhost", "127.0.0.1", "[::1]"];

/**
 * A node's plain HTTP URL is on its loopback interface. Behind a proxy it would be the user's own.
 * @param {string[]} urls
 * @returns {string[]}
 */
function selectReachableUrls(urls) {
  const reachable = urls.filter((url) => url.startsWith("https:") || LOOPBACK_HOSTS.includes(location.hostname));
  return reachable.length > 0 ? reachable : [location.origin];
}

/** The page after sign-in: the selection of a site, and the render loop. */
class Dashboard {
  #siteSelect = getTypedElement("site", HTMLSelectElement);
  #siteOptions = new KeyedChildren(this.#siteSelect, (name) => new Option(name, name));
  #chart = new Chart();
  /** @type {SiteView | undefined} */
  #view;
  #pool;
  #demo;
  #sites;

  /**
   * @param {string} token
   * @param {string} demoUrl
   */
  constructor(token, demoUrl) {
    this.#pool = new NodePool([location.origin], token);
    this.#demo = demoUrl === "" ? undefined : new Demo(demoUrl, token);
    this.#sites = new Poller(() => this.#pool.call("ListSites", {}), SITES_INTERVAL_MS);
    this.#siteSelect.onchange = () => {
      setParameter("site", this.#siteSelect.value);
      setParameter("device", "");
    };
    // Rendering follows the clock, not replies, so that values turn stale when none arrive.
    setInterval(() => this.#render(), RENDER_INTERVAL_MS);
    pollerEvents.addEventListener("firstreply", () => this.#render());
    for (const type of ["visibilitychange", "click", "keyup"]) {
      document.addEventListener(type, () => this.#render());
    }
  }

  /** @returns {void} */
  #render() {
    const { reply, error } = this.#sites;
    if (hasCode(error, "unauthenticated")) {
      this.#sites.error = undefined;
      return signOut(describeError(error));
    }
    const site = getParameter("site") ?? this.#view?.site ?? reply?.sites[0]?.name;
    const placement = reply?.sites.find(({ name }) => name === site);
    this.#siteOptions.update(reply?.sites.map(({ name }) => name) ?? []);
    if (!reply || !placement) {
      this.#view?.stop();
      this.#view = undefined;
      getElement("panels").hidden = Boolean(reply || error);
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
      this.#view = new SiteView(this.#pool, placement.name);
      this.#siteSelect.value = placement.name;
    }
    this.#view.replicas.setUrls(urls);
    this.#view.render(this.#chart, this.#demo);
    this.#demo?.render();
  }
}

/**
 * @param {string} reason
 * @returns {void}
 */
function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  history.replaceState({ reason }, "");
  getElement("dashboard").hidden = true;
  location.reload();
}

/** @returns {Promise<string>} */
function promptForToken() {
  const input = getTypedElement("token", HTMLInputElement);
  const form = getElement("sign-in");
  form.hidden = false;
  setText(getElement("sign-in-error"), history.state?.reason ?? "");
  input.focus();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      form.hidden = true;
      resolve(input.value.trim());
    };
  });
}

// Opening a URL with another token changes only the fragment, which does not load the page again.
addEventListener("hashchange", () => getParameter("token") && location.reload());
const token = getParameter("token") ?? sessionStorage.getItem(TOKEN_KEY) ?? (await promptForToken());
sessionStorage.setItem(TOKEN_KEY, token);
// The token must not remain in the address bar or in a bookmark.
setParameter("token", "");
getElement("dashboard").hidden = false;
getElement("sign-out").onclick = () => signOut("");
/** @type {{demoUrl: string}} */
const settings = await (await fetch("settings.json")).json();
new Dashboard(token, settings.demoUrl);
