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
  // A Read with a MaxAge of 0 asks the controller, and the result has the time of that request.
  addVariable("brake", mode === "control" ? undefined : {
    refreshFunc: (callback) => callback(null, createDataValue(StatusCodes.Good, new Date())),
  });
  addVariable("mast");
  await server.start();
}

main().catch((error) => {
  console.error(error.message);
  process.exit(1);
});
