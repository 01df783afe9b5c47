"""A pymodbus server on 127.0.0.1 for the interoperability test. Its argument is the port."""

import sys
import time

from pymodbus.client.mixin import ModbusClientMixin
from pymodbus.constants import ExcCodes
from pymodbus.datastore import ModbusDeviceContext, ModbusSequentialDataBlock, ModbusServerContext
from pymodbus.server import StartTcpServer

DataType = ModbusClientMixin.DATATYPE
encode_value = ModbusClientMixin.convert_to_registers

# Four registers hold the Unix time, in milliseconds, at which the server executes the request.
CLOCK_ADDRESS = 200

# The input registers 100 to 109 hold 0x8000 and then 1 to 9, and these of them give an exception.
EXCEPTIONS: dict[int, ExcCodes] = {
    103: ExcCodes.DEVICE_FAILURE,
    106: ExcCodes.GATEWAY_NO_RESPONSE,
    108: ExcCodes.NEGATIVE_ACKNOWLEDGE,
}


class FaultyDeviceContext(ModbusDeviceContext):
    """A device that answers a request with an exception if it includes an address in EXCEPTIONS."""

    def getValues(self, func_code: int, address: int, count: int = 1) -> list[int] | list[bool] | ExcCodes:
        if address == CLOCK_ADDRESS:
            return encode_value(time.time_ns() // 1_000_000, DataType.INT64)
        for faulty_address, exception in EXCEPTIONS.items():
            if address <= faulty_address < address + count:
                return exception
        return super().getValues(func_code, address, count)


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
    device = FaultyDeviceContext(
        hr=create_block(holding_registers),
        ir=create_block(encode_value(1e300, DataType.FLOAT64) + [0] * 96 + [0x8000, *range(1, 10)]),
        co=create_block([0, 1] + [0] * 14),
        di=create_block([1] + [0] * 15),
    )
    StartTcpServer(ModbusServerContext(devices={7: device}, single=False), address=("127.0.0.1", int(sys.argv[1])))


if __name__ == "__main__":
    main()
