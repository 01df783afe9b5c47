// The page renders at a fixed rate. A change that the user waits for is announced here, so that it is shown at once.

/** Receives "change". */
export const stateEvents = new EventTarget();

/** @returns {void} */
export function notifyChange() {
  stateEvents.dispatchEvent(new Event("change"));
}
