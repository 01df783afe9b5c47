import { NodePool, describeError, hasCode } from "../api/node_pool.js";
import { AlarmCommands } from "./alarm_commands.js";
import { notifyChange } from "./changes.js";
import { getParameter, setParameters } from "./route.js";
import { Session } from "./session.js";

const TOKEN_KEY = "twinsync-token";
const SETTINGS_TIMEOUT_MS = 3000;

/**
 * @param {AbortSignal} [signal]
 * @returns {Promise<string>} It is empty outside the demo, and changes when the demo restarts.
 */
async function fetchDemoUrl(signal) {
  return (await (await fetch("settings.json", { signal })).json()).demoUrl;
}

/** The root of the page's state. Signing in and out loads no page, because the node that served it may be down. */
export class AppState {
  /** @type {Session | undefined} */
  session;
  /** Why the previous session ended, or empty. */
  signOutReason = "";
  commands = new AlarmCommands();
  #urls = [location.origin];
  #demoUrl = "";

  /**
   * Signs in with the token in the URL, or with that of the tab.
   * @returns {Promise<void>}
   */
  async start() {
    const token = getParameter("token") ?? sessionStorage.getItem(TOKEN_KEY);
    // The token must not remain in the address bar or in a bookmark.
    setParameters({ token: "" });
    this.#demoUrl = await fetchDemoUrl();
    if (token !== null) {
      this.#startSession(token);
    }
  }

  /**
   * @param {string} token
   * @returns {Promise<void>}
   */
  async signIn(token) {
    if (this.#demoUrl !== "") {
      this.#demoUrl = await fetchDemoUrl(AbortSignal.timeout(SETTINGS_TIMEOUT_MS)).catch(() => this.#demoUrl);
    }
    this.#startSession(token);
  }

  /**
   * @param {string} token
   * @returns {void}
   */
  #startSession(token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    this.session?.stop();
    this.session = new Session(new NodePool(this.#urls, token), this.#demoUrl);
    notifyChange();
  }

  /**
   * @param {string} reason
   * @returns {void}
   */
  signOut(reason) {
    sessionStorage.removeItem(TOKEN_KEY);
    this.#urls = this.session?.pool.urls ?? this.#urls;
    this.session?.stop();
    this.session = undefined;
    this.signOutReason = reason;
  }

  /** @returns {void} */
  update() {
    const error = this.session?.sites.error;
    if (hasCode(error, "unauthenticated")) {
      this.signOut(describeError(error));
    }
    this.session?.update();
    const critical = this.session?.site.current?.alarmSummary.critical;
    if (critical?.reply && !critical.error && !critical.isExpired) {
      this.commands.endOutages();
    }
  }
}
