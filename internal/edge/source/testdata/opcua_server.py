"""An asyncua server on 127.0.0.1 for the interoperability tests. Its argument is the port.

Each line on standard input is a JSON array of updates, with the fields name, value and timeMs.
"""

import asyncio
import datetime
import json
import logging
import sys

from asyncua import ua
from asyncua.common.node import Node
from asyncua.server.server import Server

LINE_LIMIT = 1 << 24


async def run_server(port: str) -> None:
    server = Server()
    await server.init()
    server.set_endpoint(f"opc.tcp://127.0.0.1:{port}")
    server.set_security_policy([ua.SecurityPolicyType.NoSecurity])
    reader = asyncio.StreamReader(LINE_LIMIT)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    nodes: dict[str, Node] = {}
    async with server:
        async for line in reader:
            for update in json.loads(line):
                name, value = update["name"], float(update["value"])
                if name not in nodes:
                    nodes[name] = await server.nodes.objects.add_variable(f"ns=1;s={name}", f"1:{name}", value)
                timestamp = ua.DateTime.fromtimestamp(update["timeMs"] / 1000, datetime.UTC)
                await server.write_attribute_value(
                    nodes[name].nodeid, ua.DataValue(ua.Variant(value), SourceTimestamp=timestamp))


logging.disable(logging.WARNING)
asyncio.run(run_server(sys.argv[1]))
