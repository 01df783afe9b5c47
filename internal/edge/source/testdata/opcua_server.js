// @ts-check
// A node-opcua server on 127.0.0.1 that misbehaves on command, for the interoperability tests.
// Its arguments are the port, a directory for certificates, and MaxMonitoredItemsPerCall.
// Each line on standard input is a Command, or an array of them.
"use strict";

const readline = require("node:readline");
const { OPCUACertificateManager, OPCUAServer, ServerState, StatusCodes, standardUnits } = require("node-opcua");

/**
 * @typedef {object} Command
 * @property {keyof typeof ServerState} [state] Sets the server's state, and nothing else.
 * @property {string} name The variable to set. It is created if necessary, in the folder "Turbine".
 * @property {string} [namespace] A URI, which is registered if necessary. The default is the server's own.
 * @property {unknown} [value]
 * @property {string} [type] An OPC UA data type; "Double" by default.
 * @property {keyof typeof standardUnits} [unit]
 * @property {number} [minSamplingMs]
 * @property {boolean} [delete] Deletes the variable.
 * @property {number} [clockErrorMs] Makes the variable hold the true time, stamped by a clock with this error.
 * @property {boolean} [isUnreported] Changes the value that a Read returns, and notifies no subscription.
 * @property {number} [readDelayMs] Delays each Read of the variable.
 * @property {number} [timeMs] The source timestamp of value. The default is now.
 */

/**
 * @param {OPCUAServer} server
 * @param {import("node-opcua").UAObject} folder
 * @param {Command} command
 * @returns {void}
 */
function runCommand(server, folder, command) {
  if (command.state !== undefined) {
    server.setServerState(ServerState[command.state]);
    return;
  }
  const { addressSpace } = folder;
  const namespace = /** @type {import("node-opcua").Namespace} */ (
    command.namespace ? addressSpace.registerNamespace(command.namespace) : addressSpace.getOwnNamespace()
  );
  const nodeId = `ns=${namespace.index};s=${command.name}`;
  if (command.delete) {
    namespace.deleteNode(/** @type {import("node-opcua").BaseNode} */ (namespace.findNode(nodeId)));
    return;
  }
  const dataType = command.type ?? "Double";
  const options = {
    organizedBy: folder, browseName: command.name, nodeId, dataType, minimumSamplingInterval: command.minSamplingMs ?? 0,
  };
  /** @returns {import("node-opcua").UAVariable} */
  const createVariable = () =>
    command.unit === undefined
      ? namespace.addVariable(options)
      : namespace.addAnalogDataItem({
          ...options, engineeringUnits: standardUnits[command.unit], engineeringUnitsRange: { low: 0, high: 100 },
        });
  const variable = /** @type {import("node-opcua").UAVariable} */ (namespace.findNode(nodeId) ?? createVariable());
  if (command.unit !== undefined) {
    const property = /** @type {import("node-opcua").UAVariable} */ (variable.getPropertyByName("EngineeringUnits"));
    property.setValueFromSource({ dataType: "ExtensionObject", value: standardUnits[command.unit] });
  }
  const { clockErrorMs, timeMs } = command;
  if (command.isUnreported) {
    variable.removeAllListeners();
  }
  if (command.readDelayMs !== undefined) {
    /** @type {(oldestDate: unknown, callback: (error: null, value: unknown) => void) => void} */
    const asyncRefresh = (_, callback) => void setTimeout(callback, command.readDelayMs, null, variable.readValue());
    Object.assign(variable, { asyncRefresh, refreshFunc: () => {} }); // A Read refreshes only if both exist.
  }
  if (clockErrorMs === undefined) {
    variable.setValueFromSource({ dataType, value: command.value }, StatusCodes.Good, new Date(timeMs ?? Date.now()));
    return;
  }
  setInterval(() => {
    const nowMs = Date.now();
    variable.setValueFromSource({ dataType, value: nowMs }, StatusCodes.Good, new Date(nowMs + clockErrorMs));
  }, 330);
}

/** @returns {Promise<void>} */
async function main() {
  const [port, directory, itemLimit] = process.argv.slice(2);
  const server = new OPCUAServer({
    host: "127.0.0.1",
    hostname: "127.0.0.1",
    port: Number(port),
    serverCertificateManager: new OPCUACertificateManager({ rootFolder: `${directory}/server` }),
    userCertificateManager: new OPCUACertificateManager({ rootFolder: `${directory}/users` }),
    maxConnectionsPerEndpoint: 100,
    serverCapabilities: {
      maxSessions: 100,
      operationLimits: { maxMonitoredItemsPerCall: Number(itemLimit), maxNodesPerTranslateBrowsePathsToNodeIds: 20 },
    },
  });
  await server.initialize();
  const addressSpace = /** @type {import("node-opcua").AddressSpace} */ (server.engine.addressSpace);
  const folder = addressSpace.getOwnNamespace().addFolder(addressSpace.rootFolder.objects, { browseName: "Turbine" });
  readline.createInterface({ input: process.stdin }).on("line", (line) => {
    [JSON.parse(line)].flat().forEach((command) => runCommand(server, folder, command));
  });
  await server.start();
}

main().catch((/** @type {Error} */ error) => {
  console.error(error.message);
  process.exit(1);
});
