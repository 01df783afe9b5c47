"""A pymodbus server on 127.0.0.1 for the interoperability test. Its argument is the port."""

import sys

from pymodbus.client.mixin import ModbusClientMixin
from pymodbus.datastore import ModbusDeviceContext, ModbusSequentialDataBlock, ModbusServerContext
from pymodbus.server import StartTcpServer

DataType = ModbusClientMixin.DATATYPE
encode_value = ModbusClientMixin.convert_to_registers


def create_block(values: list[int]) -> ModbusSequentialDataBlock:
    """Return a block whose first value has protocol address 0, which pymodbus numbers 1."""
    return ModbusSequentialDataBlock(1, values)


def main() -> None:
    holding_registers: list[int] = [
        *encode_value(12.5, DataType.FLOAT32),
        *encode_value(-0.15625, DataType.FLOAT32, word_order="little"),
        *encode_value(-215, DataType.INT16),
        *encode_value(2**64 - 2, DataType.UINT64),
        *encode_value(-100_000, DataType.INT32, word_order="little"),
        *encode_value(float("nan"), DataType.FLOAT32),
        0b1000,
    ]
    device = ModbusDeviceContext(
        hr=create_block(holding_registers),
        ir=create_block(encode_value(1e300, DataType.FLOAT64)),
        co=create_block([0, 1] + [0] * 14),
        di=create_block([1] + [0] * 15),
    )
    StartTcpServer(ModbusServerContext(devices={7: device}, single=False), address=("127.0.0.1", int(sys.argv[1])))


if __name__ == "__main__":
    main()
