import { getElapsedMs, getNowMs } from "../base/clock.js";

const SETTING_KEY = "twinsync-sound";
const REPEAT_INTERVAL_MS = 3000;
const TONE_FREQUENCIES_HZ = [880, 660];
const TONE_DURATION_S = 0.2;
const VOLUME = 0.2;

/** Repeats a tone while a critical alarm is unacknowledged, if the user has turned that on in this browser. */
export class Annunciator {
  /** @type {AudioContext | undefined} It exists while the sound is on. */
  #context = localStorage.getItem(SETTING_KEY) ? new AudioContext() : undefined;
  #playedMs = -Infinity;

  /** @returns {"off" | "on" | "blocked"} After a page load, a browser can block sound until the first click. */
  get state() {
    return !this.#context ? "off" : this.#context.state === "running" ? "on" : "blocked";
  }

  /**
   * Turning it on plays the tone once, as a test of the loudspeaker.
   * @returns {void}
   */
  toggle() {
    if (this.state === "on") {
      void this.#context?.close();
      this.#context = undefined;
      localStorage.removeItem(SETTING_KEY);
    } else {
      this.#context ??= new AudioContext();
      localStorage.setItem(SETTING_KEY, "on");
      void this.#context.resume().then(() => this.#playTone());
    }
  }

  /**
   * @param {boolean} isDue
   * @returns {void}
   */
  update(isDue) {
    if (this.state === "blocked" && navigator.userActivation.isActive) {
      void this.#context?.resume();
    } else if (isDue && this.state === "on" && getElapsedMs(this.#playedMs) >= REPEAT_INTERVAL_MS) {
      this.#playTone();
    }
  }

  /** @returns {void} */
  #playTone() {
    const context = this.#context;
    if (!context) {
      return;
    }
    this.#playedMs = getNowMs();
    for (const [index, frequency] of TONE_FREQUENCIES_HZ.entries()) {
      const oscillator = new OscillatorNode(context, { frequency });
      oscillator.connect(new GainNode(context, { gain: VOLUME })).connect(context.destination);
      oscillator.start(context.currentTime + index * TONE_DURATION_S);
      oscillator.stop(context.currentTime + (index + 1) * TONE_DURATION_S);
    }
  }
}
