/** Two clocks disagree about a duration by less than this factor. */
const DRIFT_FACTOR = 1.001;
/** A smaller difference between the two clocks' steps is timer jitter. */
const MIN_SUSPENSION_MS = 50;

let wallOffsetMs = Date.now() - performance.now();
let suspendedMs = 0;

/**
 * Returns monotonic time. performance.now() can stop while the computer is suspended, so a forward
 * step of the wall clock is added. A wall clock that is merely set forward can only increase ages.
 * @returns {number}
 */
export function getNowMs() {
  const offsetMs = Date.now() - performance.now();
  if (offsetMs - wallOffsetMs > MIN_SUSPENSION_MS) {
    suspendedMs += offsetMs - wallOffsetMs;
  }
  wallOffsetMs = offsetMs;
  return performance.now() + suspendedMs;
}

/**
 * @param {number} startMs A result of getNowMs.
 * @returns {number} An upper bound of the time since then.
 */
export function getElapsedMs(startMs) {
  return (getNowMs() - startMs) * DRIFT_FACTOR;
}
