import { Poller, ResourceSlot } from "./poller.js";
import { getParameter } from "./route.js";
import { followChannelValues, getValueState } from "./values.js";

/** @import {ChannelDefinition, Value} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */

const PLAN_INTERVAL_MS = 30_000;
/** Of several channels with named states, the first with one of these names is the default, or else the first. */
const STATE_CHANNEL_PATTERN = /^(operating_state|turbine_state|state|status|WTUR\.TurSt)$/i;

/**
 * @param {string} states As in "Running=1|Stopped=0".
 * @param {Pick<Value, "value" | "intValue">} value
 * @returns {string} The name of value's number, or that number.
 */
export function findStateName(states, { value, intValue }) {
  const number = intValue ?? String(value);
  const pairs = states.split(/[|;,]/).map((pair) => pair.split("="));
  return pairs.find(([, code]) => code?.trim() && Number(code) === Number(number))?.[0].trim() ?? number;
}

/** What the plan says of a site's turbines and channels, and each turbine's operating state. */
export class TurbineDetails {
  /** @type {string[]} The channels with named states, of the turbines whose channels the page has seen. */
  stateChannels = [];
  /** @type {string | undefined} */
  stateChannel;
  /** @type {ResourceSlot<Poller<Map<string, ChannelDefinition>>>} Those of the selected turbine, by name. */
  #definitions = new ResourceSlot();
  /** @type {ResourceSlot<Poller<Map<string, string>>>} The named states of stateChannel, by turbine. */
  #stateNames = new ResourceSlot();
  /** @type {ResourceSlot<Poller<Map<string, Value>>>} */
  #stateValues = new ResourceSlot();
  #labels;
  #pool;
  #site;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.#pool = pool;
    this.#site = site;
    this.#labels = new Poller(async () => {
      const { devices } = await pool.call("ListLabels", { streams: [`${site}/*/*`] });
      return new Map(devices.map(({ device, labels }) => [device, labels]));
    }, PLAN_INTERVAL_MS);
  }

  /** @returns {void} */
  stop() {
    [this.#labels, this.#definitions, this.#stateNames, this.#stateValues].forEach((resource) => resource.stop());
  }

  /**
   * @param {string} device
   * @returns {Record<string, string>}
   */
  getLabels(device) {
    return this.#labels.reply?.get(device) ?? {};
  }

  /**
   * @param {string} channel
   * @returns {ChannelDefinition | undefined} That of the selected turbine.
   */
  getDefinition(channel) {
    return this.#definitions.current?.reply?.get(channel);
  }

  /**
   * @param {string} device
   * @returns {string | undefined} Undefined unless the value is current.
   */
  getOperatingState(device) {
    const poller = this.#stateValues.current;
    const [value, states] = [poller?.reply?.get(device), this.#stateNames.current?.reply?.get(device)];
    const isCurrent = poller && value && !["stale", "fault"].includes(getValueState(value, poller).state);
    return isCurrent && states !== undefined ? findStateName(states, value) : undefined;
  }

  /**
   * @param {string} pattern Without its site.
   * @returns {Promise<{device: string, definition: ChannelDefinition}[]>}
   */
  async #listDefinitions(pattern) {
    const { devices } = await this.#pool.call("ListStreams", { streams: [`${this.#site}/${pattern}`] }, true);
    return devices.flatMap(({ device, channels }) => channels.map((definition) => ({ device, definition })));
  }

  /**
   * @param {string | undefined} device The selected turbine, or undefined while no turbine is shown.
   * @param {number} turbineCount A change of it can bring other channels.
   * @returns {void}
   */
  update(device, turbineCount) {
    const definitions = this.#definitions.select(device, (name) => {
      const load = async () =>
        new Map((await this.#listDefinitions(`${name}/*`)).map(({ definition }) => [definition.name, definition]));
      return new Poller(load, PLAN_INTERVAL_MS);
    })?.reply;
    const named = [...(definitions?.values() ?? [])].flatMap(({ name, states }) => (states ? [name] : []));
    this.stateChannels = [...new Set([...this.stateChannels, ...named])];
    this.stateChannel =
      getParameter("state") ??
      this.stateChannels.find((name) => STATE_CHANNEL_PATTERN.test(name)) ??
      this.stateChannels[0];
    const channel = device && this.stateChannel;
    this.#stateNames.select(channel && `${channel}/${turbineCount}`, () => {
      const load = async () =>
        new Map((await this.#listDefinitions(`*/${channel}`)).map((item) => [item.device, item.definition.states]));
      return new Poller(load, PLAN_INTERVAL_MS);
    });
    this.#stateValues.select(channel, (name) => followChannelValues(this.#pool, this.#site, name));
  }
}
