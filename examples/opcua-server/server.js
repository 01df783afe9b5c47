// @ts-check
// An OPC UA server with one simulated turbine, for trying `twinsync device` and for its tests.
// It serves the channels of channels.csv as ns=1;s=NAME, and trusts every client certificate.
//
//   npm install && node server.js [--host 127.0.0.1] [--port 4840] [--pki DIR] [--user NAME:PASSWORD]
//
// Each JSON line on standard input, a NodeUpdate, sets a variable and creates it if necessary.
"use strict";

const os = require("node:os");
const path = require("node:path");
const readline = require("node:readline");
const { parseArgs } = require("node:util");
const { OPCUACertificateManager, OPCUAServer, StatusCodes, Variant, VariantArrayType } = require("node-opcua");

/**
 * @typedef {object} NodeUpdate
 * @property {string} name
 * @property {unknown} value A 64-bit integer is [high word, low word].
 * @property {string} [type] An OPC UA data type; "Double" by default.
 * @property {keyof typeof StatusCodes} [status] "Good" by default.
 * @property {number} [time] The source timestamp in Unix milliseconds; now by default.
 */

/**
 * @param {import("node-opcua").Namespace} namespace
 * @param {NodeUpdate} update
 * @returns {void}
 */
function setVariable(namespace, { name, value, type = "Double", status = "Good", time = Date.now() }) {
  const nodeId = `ns=1;s=${name}`;
  const variable = /** @type {import("node-opcua").UAVariable} */ (
    namespace.findNode(nodeId) ??
      namespace.addVariable({ organizedBy: "ObjectsFolder", browseName: name, nodeId, dataType: type, minimumSamplingInterval: 0 })
  );
  const variant = new Variant({ dataType: type, arrayType: VariantArrayType.Scalar, value });
  variable.setValueFromSource(variant, /** @type {import("node-opcua").StatusCode} */ (StatusCodes[status]), new Date(time));
}

/**
 * Two channels change ten times a second and two never change.
 * @param {import("node-opcua").Namespace} namespace
 * @returns {void}
 */
function simulateTurbine(namespace) {
  setVariable(namespace, { name: "gearbox_oil_temperature", value: 61.4 });
  setVariable(namespace, { name: "yaw_brake_state", value: 1, type: "Int32" });
  /** @returns {void} */
  const updateRotor = () => {
    const time = Date.now();
    const speed = 11 + Math.sin(time / 5000);
    setVariable(namespace, { name: "rotor_speed", value: speed, time });
    setVariable(namespace, { name: "active_power", value: 5000 * (speed / 12.1) ** 3, time });
  };
  updateRotor();
  setInterval(updateRotor, 100);
}

/** @returns {Promise<void>} */
async function main() {
  const { values: options } = parseArgs({
    options: {
      host: { type: "string", default: "127.0.0.1" },
      port: { type: "string", default: "4840" },
      pki: { type: "string", default: path.join(os.homedir(), ".cache", "twinsync-example-opcua-server") },
      user: { type: "string" },
    },
  });
  const server = new OPCUAServer({
    host: options.host,
    hostname: options.host === "0.0.0.0" ? os.hostname() : options.host,
    port: Number(options.port),
    serverCertificateManager: new OPCUACertificateManager({ rootFolder: path.join(options.pki, "server"), automaticallyAcceptUnknownCertificate: true }),
    userCertificateManager: new OPCUACertificateManager({ rootFolder: path.join(options.pki, "users") }),
    allowAnonymous: options.user === undefined,
    userManager: { isValidUser: (/** @type {string} */ name, /** @type {string} */ password) => `${name}:${password}` === options.user },
  });
  await server.initialize();
  const namespace = /** @type {import("node-opcua").AddressSpace} */ (server.engine.addressSpace).getOwnNamespace();
  simulateTurbine(namespace);
  readline.createInterface({ input: process.stdin }).on("line", (line) => setVariable(namespace, JSON.parse(line)));
  await server.start();
  console.log(`listening on ${server.getEndpointUrl()}`);
}

main().catch((/** @type {Error} */ error) => {
  console.error(error.message);
  process.exit(1);
});
