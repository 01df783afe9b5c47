"""An asyncua server on 127.0.0.1 for the interoperability tests. Its argument is the port.

Each line on standard input is a JSON array of updates, with the fields name, value and timeMs. The variable Rotor is
a structure of the server's own. An update of Pair, another structure, has the order of its fields A and B as its value,
and a status.
"""

import asyncio
import datetime
import json
import logging
import struct
import sys
from typing import Any

from asyncua import ua
from asyncua.common.node import Node
from asyncua.common.structures104 import new_enum, new_struct, new_struct_field
from asyncua.server.server import Server
from asyncua.ua.object_ids import ObjectIds

LINE_LIMIT = 1 << 24


async def add_rotor(server: Server) -> None:
    """Add a structure with a text, an enumeration, an array of structures, and an absent and a present option."""
    state = await new_enum(server, 1, "RotorState", ["Stopped", "Starting", "Running"])
    blade, _ = await new_struct(server, 1, "Blade", [
        new_struct_field("Pitch", ua.VariantType.Float), new_struct_field("IsHeated", ua.VariantType.Boolean)])
    await new_struct(server, 1, "Rotor", [
        new_struct_field("Name", ua.VariantType.String), new_struct_field("State", state),
        new_struct_field("Blades", blade, array=True), new_struct_field("Ice", ua.VariantType.Double, optional=True),
        new_struct_field("Speed", ua.VariantType.Double, optional=True)])
    types: dict[str, Any] = await server.load_data_type_definitions()
    blades = [types["Blade"](Pitch=1.5, IsHeated=False), types["Blade"](Pitch=2.5, IsHeated=True)]
    rotor = types["Rotor"](Name="main", State=2, Blades=blades, Ice=None, Speed=12.25)
    await server.nodes.objects.add_variable("ns=1;s=Rotor", "1:Rotor", ua.Variant(rotor, ua.VariantType.ExtensionObject))


async def write_pair(server: Server, field_names: str, status: int) -> None:
    """Define Pair with field_names, and write 1 to its field A and 2 to B."""
    type_id, encoding_id, variable_id = (ua.NodeId.from_string(f"ns=1;s={name}") for name in ("PairType", "PairBinary", "Pair"))
    body = b"".join(struct.pack("<d", {"A": 1, "B": 2}[name]) for name in field_names)
    value = ua.Variant(ua.ExtensionObject(TypeId=encoding_id, Body=ua.ByteString(body)), ua.VariantType.ExtensionObject)
    is_new = type_id not in server.iserver.aspace
    if is_new:
        data_type = await server.nodes.base_structure_type.add_data_type(type_id, "1:PairType")
        encoding = await server.nodes.objects.add_object(encoding_id, "0:Default Binary", ObjectIds.DataTypeEncodingType)
        await data_type.add_reference(encoding, ObjectIds.HasEncoding)
    fields = [ua.StructureField(Name=name, DataType=ua.NodeId(ua.Int32(ObjectIds.Double)), ValueRank=-1) for name in field_names]
    await server.get_node(type_id).write_data_type_definition(ua.StructureDefinition(DefaultEncodingId=encoding_id, Fields=fields))
    if is_new:
        await server.nodes.objects.add_variable(variable_id, "1:Pair", value, datatype=type_id)
    timestamp = ua.DateTime.now(datetime.UTC)
    await server.write_attribute_value(variable_id, ua.DataValue(value, ua.StatusCode(ua.UInt32(status)), SourceTimestamp=timestamp))


async def run_server(port: str) -> None:
    server = Server()
    await server.init()
    server.set_endpoint(f"opc.tcp://127.0.0.1:{port}")
    server.set_security_policy([ua.SecurityPolicyType.NoSecurity])
    await add_rotor(server)
    reader = asyncio.StreamReader(LINE_LIMIT)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    nodes: dict[str, Node] = {}
    async with server:
        async for line in reader:
            for update in json.loads(line):
                if update["name"] == "Pair":
                    await write_pair(server, update["value"], update["status"])
                    continue
                name, value = update["name"], float(update["value"])
                if name not in nodes:
                    nodes[name] = await server.nodes.objects.add_variable(f"ns=1;s={name}", f"1:{name}", value)
                timestamp = ua.DateTime.fromtimestamp(update["timeMs"] / 1000, datetime.UTC)
                await server.write_attribute_value(
                    nodes[name].nodeid, ua.DataValue(ua.Variant(value), SourceTimestamp=timestamp))


logging.disable(logging.WARNING)
asyncio.run(run_server(sys.argv[1]))
