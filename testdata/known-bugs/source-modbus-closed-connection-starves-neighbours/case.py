"""A Modbus server that closes the connection at one bad address must not keep its neighbours from being read."""
import socket, struct
from cluster import *
from peers import *

BAD_ADDRESS = 3


def serve_connection(connection):
    with connection:
        while len(request := connection.recv(12, socket.MSG_WAITALL)) == 12:
            transaction, _, _, unit, function, start, count = struct.unpack(">HHHBBHH", request)
            body = bytes([function, 2 * count]) + b"".join(struct.pack(">H", 100 + start + index) for index in range(count))
            if start <= BAD_ADDRESS < start + count:
                if not IS_CONTROL:
                    return
                body = bytes([function | 0x80, 2])
            connection.sendall(struct.pack(">HHHB", transaction, 0, len(body) + 1, unit) + body)


def accept_connections(listener):
    while True:
        start_thread(serve_connection, listener.accept()[0])


def main():
    cluster = Cluster("channel,bound,max_bound,priority,address,data_type\n" +
                      "".join(f"r{index},0,0,high,holding:{index},uint16\n" for index in range(4))).start()
    start_thread(accept_connections, socket.create_server(("127.0.0.1", MODBUS_PORT)))
    set_source(cluster, url=f"modbus://127.0.0.1:{MODBUS_PORT}")
    cluster.start_device()
    assert wait_until(cluster.get_values, 30), "the device did not register"
    count_good_values = lambda: sum("intValue" in value for value in cluster.get_values().values())
    wait_until(lambda: count_good_values() == 3, 30)
    print(cluster.read_log("t1"))
    exit_with_result(count_good_values() == 3, f"{count_good_values()} of the 3 valid registers have had a value")


run_case(main)
