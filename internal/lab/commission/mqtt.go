package commission

import (
	"context"
	"errors"

	"twinsync.example/twinsync/internal/ops/config"
)

func discoverMessages(context.Context, *Options, config.Source, *config.Source) ([]*tag, []string, error) {
	return nil, nil, errors.New("probe URL takes opc.tcp:// and modbus://")
}
