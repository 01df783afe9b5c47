package record

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newUnscaledChannel(unit string) *Channel {
	return &Channel{Channel: schema.Channel{Unit: unit}, scale: table.NewInt(1), offset: table.NewInt(0)}
}

func TestStandardUnitSymbolsAreCompared(t *testing.T) {
	for _, units := range [][3]string{
		{"kWh", "kW·h", "W·h"}, {"kNm", "kN·m", "N·m"}, {"kVA", "kV·A", "V·A"}, {"rpm", "r/min", "rad/s"},
		{"kW·h", "kWh", "MW·h"}, {"kvarh", "kvar·h", "Mvar·h"}, {"m/s", "m·s⁻¹", "mile/h"},
	} {
		channel := newUnscaledChannel(units[0])
		expect.NoError(t, channel.CheckUnit(units[1]))
		expect.Equal(t, "whether "+units[0]+" refuses "+units[2], channel.CheckUnit(units[2]) != nil, true)
	}
}

func TestChannelWithAnUnknownUnitNoticesAChange(t *testing.T) {
	channel := newUnscaledChannel("Kilowatt")
	expect.NoError(t, channel.CheckUnit("Kilowatt", "kW"))
	expect.Equal(t, "whether W is refused", channel.CheckUnit("Watt", "W") != nil, true)
}
