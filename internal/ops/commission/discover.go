package commission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// registerRange matches an element of Options.Registers.
var registerRange = regexp.MustCompile(
	`^(coil|discrete|input|holding):(\d{1,5})(?:-(\d{1,5}))?(?::(u?int(?:16|32|64)|float(?:32|64)))?$`)

// discoverTags returns the tags of one machine and the names of all, and completes proposed with what selects them.
func discoverTags(ctx context.Context, options *Options, proposed *config.Source) ([]*tag, []string, error) {
	if strings.Contains(proposed.URL+proposed.Topic, config.DevicePlaceholder) && options.Device == "" {
		return nil, nil, fmt.Errorf("the source has %s, so --device must name the machine to record",
			config.DevicePlaceholder)
	}
	settings := proposed.ForDevice(options.Device)
	if err := settings.Complete(""); err != nil {
		return nil, nil, err
	}
	var tags []*tag
	address, err := settings.ParseURL()
	switch {
	case err != nil:
	case address.Scheme == config.SchemeOPCUA:
		tags, err = browseTags(ctx, settings, options.Directory, options.Root, options.Logger)
	case address.Scheme == config.SchemeModbus:
		tags, err = listRegisters(options.Registers, options.UnitIDs)
	default:
		return discoverMessages(ctx, options, settings, proposed)
	}
	if err != nil {
		return nil, nil, err
	}
	if settings.URL != proposed.URL { // Each machine has its own server, whose addresses need not name it.
		if own := new(machines).listDeviceTags(tags, options.Device); len(own) > 0 && 2*len(own) > len(tags) {
			tags = own
		}
		return tags, []string{options.Device}, nil
	}
	if address.Scheme == config.SchemeModbus {
		return tags, slices.DeleteFunc([]string{options.Device}, func(name string) bool { return name == "" }), nil
	}
	return selectDevice(options, tags)
}

func browseTags(
	ctx context.Context, settings config.Source, directory, root string, logger *slog.Logger,
) ([]*tag, error) {
	options, err := source.NewOPCUAOptions(settings, directory, logger)
	if err != nil {
		return nil, err
	}
	client := uaclient.New(options)
	if err := client.Connect(ctx); err != nil {
		return nil, err
	}
	defer client.Disconnect(ctx, true)
	variables, err := client.ListVariables(ctx, root)
	var tags []*tag
	for _, v := range variables {
		kind := schema.Int
		switch v.Type {
		case ua.TypeIDUint64:
			kind = schema.Uint
		case ua.TypeIDFloat, ua.TypeIDDouble, ua.TypeIDVariant:
			kind = schema.Float
		}
		path := slices.Clone(v.Path)
		if v.Member != "" { // It stays in the variable's name, so that the elements of an array are no machines.
			path[len(path)-1] += strings.NewReplacer("[", ".", "]", "").Replace(
				"." + strings.TrimPrefix(v.Member, "["))
		}
		tags = append(tags, newTag(path, map[string]string{
			"address": v.Address, "member": v.Member, "unit": v.Unit, "type": table.KindNames[kind],
		}))
	}
	return tags, err
}

// Browse writes a channel list with the numbers and Booleans below the node root, or below the Objects folder if root
// is empty. The device configuration at configPath names the OPC UA server. Every channel is exact.
func Browse(ctx context.Context, configPath, root string, output io.Writer, logger *slog.Logger) error {
	var settings config.Device
	if err := config.Load(configPath, &settings); err != nil {
		return err
	}
	if !strings.HasPrefix(strings.ToLower(settings.Source.URL), config.SchemeOPCUA) {
		return fmt.Errorf("source.url is %q; only an opc.tcp:// server can be browsed", settings.Source.URL)
	}
	tags, err := browseTags(ctx, settings.Source, settings.DataDirectory, root, logger)
	switch {
	case err != nil:
		return err
	case len(tags) == 0:
		return errors.New("found no numeric or Boolean variable")
	case len(tags) > schema.MaxChannelCount:
		logger.Warn("the list exceeds a device's limit; remove rows or browse below another node",
			"channel_count", len(tags), "limit", schema.MaxChannelCount)
	}
	assignNames(tags)
	_, err = output.Write(formatChannelList(tags))
	return err
}

// listRegisters guesses no data type, because a register does not reveal it.
func listRegisters(ranges []string, unitIDs []uint) (tags []*tag, err error) {
	if len(ranges) == 0 {
		return nil, errors.New("a Modbus server cannot be browsed; copy the ranges from its register map, " +
			"as in --registers holding:0-19:float32,input:0-9:int16,coil:0-7")
	}
	for unitIndex := range max(len(unitIDs), 1) {
		for _, text := range ranges {
			match := registerRange.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
			if match == nil || (match[4] == "") != (match[1] == "coil" || match[1] == "discrete") {
				return nil, fmt.Errorf("--registers has %q; expected TABLE:FIRST-LAST:TYPE, "+
					"such as holding:0-19:float32, or coil:FIRST-LAST", text)
			}
			first, _ := strconv.Atoi(match[2]) // The pattern admits digits only.
			last, _ := strconv.Atoi(cmp.Or(match[3], match[2]))
			bitCount, _ := strconv.Atoi(cmp.Or(digits.FindString(match[4]), "16"))
			for address := first; address <= last; address += bitCount / 16 {
				t := newTag([]string{fmt.Sprint(match[1], "_", address)},
					map[string]string{"address": fmt.Sprint(match[1], ":", address), "data_type": match[4]})
				if t.cells["type"], t.isOptional = "int", true; strings.HasPrefix(match[4], "float") {
					t.cells["type"] = "float"
				} else if match[4] == "uint64" {
					t.cells["type"] = "uint"
				}
				if len(unitIDs) > 0 {
					t.cells["unit_id"] = fmt.Sprint(unitIDs[unitIndex])
					t.path = append([]string{"unit" + t.cells["unit_id"]}, t.path...)
				}
				tags = append(tags, t)
			}
		}
	}
	return tags, nil
}
