// The sign-in at an identity provider leaves the page, and returns to it with a code in the URL's query.

import { ApiError, fetchJson } from "../api/node_pool.js";

/** @import {Methods} from "#messages" */

const ATTEMPT_KEY = "twinsync-sign-in";
const TIMEOUT_MS = 30_000;
const redirectUrl = `${location.origin}/`;

/**
 * @template {"GetSignInOptions" | "StartSignIn" | "FinishSignIn"} Method
 * @param {Method} method
 * @param {Methods[Method]["request"]} request
 * @returns {Promise<Methods[Method]["reply"]>}
 */
function callService(method, request) {
  const options = { method: "POST", body: JSON.stringify(request), signal: AbortSignal.timeout(TIMEOUT_MS) };
  return fetchJson(`twinsync.v1.SignInService/${method}`, "", options);
}

/** @returns {Promise<boolean>} */
export function hasProvider() {
  return callService("GetSignInOptions", {}).then(
    (reply) => reply.hasProvider,
    () => false,
  );
}

/**
 * Opens the provider's login page.
 * @returns {Promise<void>}
 */
export async function startSignIn() {
  const { url, state, verifier } = await callService("StartSignIn", { redirectUrl });
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify({ state, verifier, fragment: location.hash }));
  location.assign(url);
}

/**
 * Restores the view from which the sign-in started.
 * @returns {Promise<string | undefined>} The session's token, unless the page is no return from the provider.
 */
export async function finishSignIn() {
  const query = new URLSearchParams(location.search);
  if (!query.has("state")) {
    return undefined;
  }
  /** @type {{state: string, verifier: string, fragment: string} | null} */
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_KEY) ?? "null");
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, "", redirectUrl + (attempt?.fragment ?? ""));
  if (attempt?.state !== query.get("state")) {
    throw new ApiError("unauthenticated", "This tab has not started that sign-in. Try again.");
  }
  const code = query.get("code");
  if (code === null) {
    const cause = query.get("error_description") ?? query.get("error");
    throw new ApiError("unauthenticated", `The identity provider refuses the sign-in: ${cause}`);
  }
  return (await callService("FinishSignIn", { redirectUrl, code, verifier: attempt.verifier })).token;
}
