package commission

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/simonvetter/modbus"

	"twinsync.example/twinsync/internal/lab/suggest"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func newOptions(t *testing.T, settings config.Source, length time.Duration) Options {
	return Options{
		Source: settings, Directory: t.TempDir(), Duration: length, Suggest: suggest.Options{LinkKbps: 4000},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

// runCommission checks that a deployment takes the files as they are. It returns their devices entry, and the given
// columns of each channel as a line, in which a bound is only 0 or "+".
func runCommission(t *testing.T, options Options, columns ...string) (deploy.DeviceGroup, string) {
	t.Helper()
	expect.Must(Run(t.Context(), options))
	var file struct {
		config.Source `yaml:",inline"`
		Devices       []deploy.DeviceGroup `yaml:"devices"`
	}
	expect.NoError(t,
		config.Update(&file, string(expect.Must(os.ReadFile(filepath.Join(options.Directory, DevicesName))))))
	group, path := file.Devices[0], filepath.Join(options.Directory, ChannelsName)
	if len(group.Names) == 0 {
		file.Devices[0].Names = []string{"machine"}
	}
	plan := deploy.NewPlan(deploy.Site{Name: "park", LinkKbps: 4000, Devices: file.Devices}, []string{"t1", "t2", "t3"},
		[]string{"g"})
	result := expect.Must(deploy.Create(filepath.Join(t.TempDir(), "d"), plan, map[string]string{ChannelsName: path}))
	expect.Equal(t, "warnings about the source", strings.Contains(fmt.Sprint(result.Warnings), "columns") ||
		strings.Contains(fmt.Sprint(result.Warnings), "same tags"), false)
	text := ""
	for _, row := range expect.Must(table.ReadChannelRows(path, "")) {
		cells := []string{row.Name, map[bool]string{true: "0", false: "+"}[row.Bound == 0]}
		for _, column := range columns {
			cells = append(cells, row.GetField(column))
		}
		text += "\n" + strings.Join(cells, "|")
	}
	return group, text
}

func TestMachinesAreSiblingsWithNumberedNamesAndTheSameTags(t *testing.T) {
	for _, test := range []struct{ tags, device, expected string }{
		{"P.W10.a P.W10.b P.W1.a P.W1.b P.W2.a P.W2.b P.Mast.c", "", "[W1 W2 W10] a=P.{device}.a b=P.{device}.b"},
		{"P.W1.a P.W1.b P.W2.a", "W2", "[W1 W2] a=P.{device}.a"},
		{"North.a North.b South.a", "North", "[North] a={device}.a b={device}.b"},
		{"T.Blade1.a T.Blade2.a T.Rotor.a T.Yaw.a", "",
			"[] T.Blade1.a=T.Blade1.a T.Blade2.a=T.Blade2.a T.Rotor.a=T.Rotor.a T.Yaw.a=T.Yaw.a"},
		{"Line1.a Line2.b", "", "[] Line1.a=Line1.a Line2.b=Line2.b"},
		{"t1 t2", "", "[] t1=t1 t2=t2"},
		{"1.a 2.a", "", "[1 2] a={device}.a"},
		{"1.b.1 1.b.2 2.b.1 2.b.2", "", "[1 2] b.1={device}.b.1 b.2={device}.b.2"},
		{"1.b.1 1.b.2 2.b.1 2.b.2", "2", "[1 2] b.1={device}.b.1 b.2={device}.b.2"},
		{"S.1.1.a S.1.2.a", "", "[1 2] a=S.1.{device}.a"},
		{"T1.T1_a T2.T2_a", "", "[T1 T2] T1_a={device}.{device}_a"},
	} {
		var tags []*tag
		for name := range strings.FieldsSeq(test.tags) {
			tags = append(tags, newTag(strings.Split(name, "."), map[string]string{"address": "ns=1;s=" + name}))
		}
		selected, devices, err := selectDevice(&Options{Device: test.device, Logger: slog.New(slog.DiscardHandler)},
			tags)
		expect.NoError(t, err)
		assignNames(selected)
		actual := fmt.Sprint(devices)
		for _, t := range selected {
			actual += " " + t.cells["channel"] + "=" + strings.TrimPrefix(t.cells["address"], "ns=1;s=")
		}
		expect.Equal(t, test.tags, actual, test.expected)
	}
}

func TestSlowTagIsNotDeclaredOnChange(t *testing.T) {
	for _, test := range []struct {
		timesS, values []int64
		expected       string
	}{
		{[]int64{0}, []int64{1}, "on_change 0s"},
		{[]int64{0, 3, 10, 50}, []int64{1, 2, 1, 2}, "on_change 40s"},
		{[]int64{0, 3, 18, 33, 48}, []int64{1, 1, 1, 2, 2}, "cyclic 15s"},
		{[]int64{0, 3, 18, 33, 48}, []int64{1, 2, 3, 4, 5}, " 15s"},
		{[]int64{0, 3, 33}, []int64{1, 1, 1}, " 30s"},
	} {
		var slow tag
		for index, timeS := range test.timesS {
			slow.samples = append(slow.samples, record.Sample{
				Reading: record.NewReading(table.NewInt(test.values[index])), Time: record.Time{Ms: 1000 * timeS},
			})
		}
		expect.Equal(t, fmt.Sprint(test), fmt.Sprint(slow.proposeMode(schema.ModeOnChange), " ", slow.getPeriod()),
			test.expected)
	}
}

// registerHandler has the holding registers 0 and 1 of the units 1 and 2. Register 1 is noisy.
type registerHandler struct {
	modbus.RequestHandler
	requestCount uint16
}

func (h *registerHandler) HandleHoldingRegisters(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	if h.requestCount++; request.UnitId > 2 || request.Addr+request.Quantity > 2 {
		return nil, modbus.ErrIllegalDataAddress
	}
	return []uint16{uint16(request.UnitId),
		500 + h.requestCount*h.requestCount%89}[request.Addr:][:request.Quantity], nil
}

func TestModbusListHasTheRegistersThatEachUnitAnswers(t *testing.T) {
	address := "127.0.0.1:" + peertest.ReservePort(t)
	server := expect.Must(modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + address}, &registerHandler{}))
	expect.NoError(t, server.Start())
	defer func() { _ = server.Stop() }()
	options := newOptions(t, config.Source{URL: "modbus://" + address, Interval: 5 * time.Millisecond}, 2*time.Second)
	_, err := Run(t.Context(), options)
	expect.Equal(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), "--registers"), true)
	options.Registers, options.UnitIDs = []string{"holding:0-2:int16"}, []uint{1, 2, 3}
	_, list := runCommission(t, options, "type", "address", "unit_id")
	expect.Equal(t, "the channels", list, `
unit1.holding_0|0|int|holding:0|1
unit1.holding_1|+|float|holding:1|1
unit2.holding_0|0|int|holding:0|2
unit2.holding_1|+|float|holding:1|2`)
	_, err = Run(t.Context(), options)
	expect.Equal(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), "channels.csv exists"), true)
}
