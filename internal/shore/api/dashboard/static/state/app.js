import { NodePool, describeError, hasCode } from "../api/node_pool.js";
import { AlarmCommands } from "./alarm_commands.js";
import { notifyChange } from "./changes.js";
import { finishSignIn, hasProvider, startSignIn } from "./provider_sign_in.js";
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
  hasProvider = false;
  commands = new AlarmCommands();
  #urls = [location.origin];
  #demoUrl = "";

  /**
   * Signs in with the identity provider's answer, the token in the URL, or that of the tab.
   * @returns {Promise<void>}
   */
  async start() {
    const issued = await finishSignIn().catch((error) => void (this.signOutReason = describeError(error)));
    const token = issued ?? getParameter("token") ?? sessionStorage.getItem(TOKEN_KEY);
    // The token must not remain in the address bar or in a bookmark.
    setParameters({ token: "" });
    [this.#demoUrl, this.hasProvider] = await Promise.all([fetchDemoUrl(), hasProvider()]);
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

  /** @returns {Promise<void>} */
  async signInAtProvider() {
    await startSignIn().catch((error) => (this.signOutReason = describeError(error)));
  }

  /**
   * Also ends a user's session on the twins.
   * @returns {Promise<void>}
   */
  async endSession() {
    const call = this.session?.pool.call("SignOut", {});
    this.signOut("");
    await call?.catch((error) => {
      if (!hasCode(error, "unauthenticated") && this.hasProvider) {
        this.signOutReason = `This tab is signed out, but no twin has ended the session: ${describeError(error)}`;
      }
    });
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
    const { fleet, fleetAlarms } = this.session ?? {};
    if (fleet?.isLoaded && !fleet.error && fleetAlarms?.unknownSites.length === 0) {
      this.commands.endOutages();
    }
  }
}
