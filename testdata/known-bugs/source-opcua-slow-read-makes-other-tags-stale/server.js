// A node-opcua server on 127.0.0.1. Its arguments are the port, a directory for certificates, and "control" or "trigger".
"use strict";

const { DataValue, OPCUACertificateManager, OPCUAServer, StatusCodes } = require("node-opcua");

function createDataValue(statusCode, sourceTimestamp) {
  return new DataValue({ value: { dataType: "Double", value: 1 }, statusCode, sourceTimestamp });
}

async function main() {
  const [port, directory, mode] = process.argv.slice(2);
  const server = new OPCUAServer({
    host: "127.0.0.1", hostname: "127.0.0.1", port: Number(port),
    serverCertificateManager: new OPCUACertificateManager({ rootFolder: `${directory}/server` }),
    userCertificateManager: new OPCUACertificateManager({ rootFolder: `${directory}/users` }),
  });
  await server.initialize();
  const { addressSpace } = server.engine;
  const addVariable = (name, value) => {
    const variable = addressSpace.getOwnNamespace().addVariable({
      organizedBy: addressSpace.rootFolder.objects, browseName: name, nodeId: `ns=1;s=${name}`, dataType: "Double",
      minimumSamplingInterval: 0, value,
    });
    if (!value) {
      variable.setValueFromSource({ dataType: "Double", value: 1 });
    }
    return variable;
  };
  const speed = addVariable("speed");
  let scanCount = 1;
  setInterval(() => speed.setValueFromSource({ dataType: "Double", value: ++scanCount }), 100);
  addVariable("brake");
  // The controller of mast is unreachable. A Read with a MaxAge of 0 returns after the timeout of 3 s.
  const failureTime = new Date();
  addVariable("mast", {
    refreshFunc: (callback) => setTimeout(
      () => callback(null, createDataValue(StatusCodes.BadCommunicationError, failureTime)), mode === "control" ? 0 : 3000),
  });
  await server.start();
}

main().catch((error) => {
  console.error(error.message);
  process.exit(1);
});
