// @ts-check
// A node-opcua server on 127.0.0.1 that misbehaves on command, for the interoperability tests.
// Its arguments are the port, a directory for certificates, and Limits as JSON.
// Each line on standard input is a Command, or an array of them.
"use strict";

const readline = require("node:readline");
const {
  BrowseResult, LocalizedText, OPCUACertificateManager, OPCUAServer, ServerState, StatusCodes, Variant, VariantArrayType,
  standardUnits,
} = require("node-opcua");

/**
 * @typedef {object} Limits
 * @property {import("node-opcua").ServerCapabilitiesOptions} [capabilities]
 * @property {boolean} [hasNoSubscriptions] Refuses every subscription.
 * @property {boolean} [isUnstated] Makes a Read of each limit return 0, so that only refusals reveal it.
 * @property {{receiveBufferSize: number, sendBufferSize: number, maxMessageSize: number, maxChunkCount: number}} [transport]
 */

/**
 * @typedef {object} Command
 * @property {keyof typeof ServerState} [state] Sets the server's state, and nothing else.
 * @property {boolean} [closeSessions] Closes every session and keeps its subscriptions, and does nothing else.
 * @property {number} [sessionTimeoutMs] Shortens the timeout of every session, and does nothing else.
 * @property {boolean} [losesNextMessage] Neither sends nor keeps the next changes, and does nothing else.
 * @property {string} name The variable to set. It is created if necessary, in the folder "Turbine".
 * @property {string} [object] An object in that folder, which has the variable under the rest of its name.
 * @property {keyof typeof StatusCodes} [browseStatus] The result of each Browse of that object.
 * @property {string} [namespace] A URI, which is registered if necessary. The default is the server's own.
 * @property {unknown} [value]
 * @property {string} [type] An OPC UA data type; "Double" by default.
 * @property {keyof typeof standardUnits} [unit]
 * @property {string} [unitName] Replaces the DisplayName of unit.
 * @property {keyof typeof StatusCodes} [unitStatus]
 * @property {boolean} [isUnannounced] Changes unit without the SemanticsChanged bit.
 * @property {number} [unitReadDelayMs] Delays each Read of unit.
 * @property {number} [minSamplingMs]
 * @property {boolean} [delete] Deletes the variable.
 * @property {number} [clockErrorMs] Makes the variable hold the true time, stamped by a clock with this error.
 * @property {boolean} [isUnreported] Changes the value that a Read returns, and notifies no subscription.
 * @property {number} [readDelayMs] Delays each Read of the variable.
 * @property {number} [timeMs] The source timestamp of value. The default is now.
 */

/**
 * @param {import("node-opcua").UAVariable} variable
 * @param {number | undefined} delayMs
 * @returns {void}
 */
function delayReads(variable, delayMs) {
  if (delayMs !== undefined) {
    /** @type {(oldestDate: unknown, callback: (error: null, value: unknown) => void) => void} */
    const asyncRefresh = (_, callback) => void setTimeout(callback, delayMs, null, variable.readValue());
    Object.assign(variable, { asyncRefresh, refreshFunc: () => {} }); // A Read refreshes only if both exist.
  }
}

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
  if (command.closeSessions !== undefined || command.losesNextMessage || command.sessionTimeoutMs) {
    // The server has no public list of its sessions, and no way to drop a message.
    for (const session of Object.values(/** @type {any} */ (server.engine)._sessions)) {
      if (command.closeSessions) {
        server.engine.closeSession(session.authenticationToken, false, "Timeout");
      } else if (command.sessionTimeoutMs) {
        session._watchDogData.timeout = command.sessionTimeoutMs;
      } else if (command.losesNextMessage) {
        const engine = session.publishEngine;
        const sendResponse = engine._send_response;
        engine._send_response = (/** @type {any} */ subscription, /** @type {any} */ response) => {
          if (response.notificationMessage.notificationData?.length) {
            subscription._sent_notification_messages.splice(0);
            delete engine._send_response;
          } else {
            sendResponse.call(engine, subscription, response);
          }
        };
      }
    }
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
  const parent = command.object === undefined ? folder
    : namespace.findNode(`ns=${namespace.index};s=${command.object}`) ??
      namespace.addObject({ organizedBy: folder, browseName: command.object, nodeId: `s=${command.object}` });
  if (command.browseStatus !== undefined) {
    const statusCode = /** @type {import("node-opcua").StatusCode} */ (StatusCodes[command.browseStatus]);
    const space = /** @type {any} */ (addressSpace);
    const browseNode = space.browseSingleNode.bind(space);
    space.browseSingleNode = (/** @type {unknown} */ node, /** @type {unknown[]} */ ...rest) =>
      String(node) === String(parent.nodeId) ? new BrowseResult({ statusCode }) : browseNode(node, ...rest);
  }
  const browseName = command.name.replace(`${command.object}.`, "");
  const options = {
    organizedBy: parent, browseName, nodeId, dataType, minimumSamplingInterval: command.minSamplingMs ?? 0,
    valueRank: Array.isArray(command.value) ? 1 : -1,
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
    const value = /** @type {typeof standardUnits.watt} */ (standardUnits[command.unit].clone());
    value.displayName = new LocalizedText({ text: command.unitName ?? value.displayName.text });
    const statusCode = /** @type {import("node-opcua").StatusCode} */ (StatusCodes[command.unitStatus ?? "Good"]);
    if (command.isUnannounced) {
      property.removeAllListeners();
    }
    property.setValueFromSource({ dataType: "ExtensionObject", value }, statusCode);
    delayReads(property, command.unitReadDelayMs);
  }
  const { clockErrorMs, timeMs } = command;
  if (command.isUnreported) {
    variable.removeAllListeners();
  }
  delayReads(variable, command.readDelayMs);
  if (clockErrorMs === undefined) {
    const arrayType = Array.isArray(command.value) ? VariantArrayType.Array : VariantArrayType.Scalar;
    variable.setValueFromSource(
      { dataType, arrayType, value: command.value }, StatusCodes.Good, new Date(timeMs ?? Date.now()));
    return;
  }
  setInterval(() => {
    const nowMs = Date.now();
    variable.setValueFromSource({ dataType, value: nowMs }, StatusCodes.Good, new Date(nowMs + clockErrorMs));
  }, 330);
}

/** @returns {Promise<void>} */
async function main() {
  const [port, directory, limitsText] = process.argv.slice(2);
  /** @type {Limits} */
  const { capabilities, hasNoSubscriptions, isUnstated, transport } = JSON.parse(limitsText);
  const server = new OPCUAServer({
    host: "127.0.0.1",
    hostname: "127.0.0.1",
    port: Number(port),
    serverCertificateManager: new OPCUACertificateManager({
      rootFolder: `${directory}/server`, automaticallyAcceptUnknownCertificate: true,
    }),
    userCertificateManager: new OPCUACertificateManager({ rootFolder: `${directory}/users` }),
    maxConnectionsPerEndpoint: 100,
    serverCapabilities: {
      maxSessions: 100,
      operationLimits: { maxMonitoredItemsPerCall: 50, maxNodesPerTranslateBrowsePathsToNodeIds: 20 },
      ...capabilities,
    },
    ...(transport && { transportSettings: { adjustTransportLimits: () => /** @type {any} */ (transport) } }),
  });
  await server.initialize();
  const addressSpace = /** @type {import("node-opcua").AddressSpace} */ (server.engine.addressSpace);
  if (hasNoSubscriptions) {
    server.engine.serverCapabilities.maxSubscriptionsPerSession = 0;
  }
  for (const number of isUnstated ? [11705, 11710, 11712, 11714, 24097, 24098, 24104] : []) {
    /** @type {any} */ (addressSpace.findNode(number)).bindVariable(
      { get: () => new Variant({ dataType: "UInt32", value: 0 }) }, true);
  }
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
