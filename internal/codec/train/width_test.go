package train

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWideLaneIsNamedAsTheCause(t *testing.T) {
	var channels []schema.Channel
	for index := range 129 {
		channels = append(channels,
			schema.Channel{Name: fmt.Sprint("c", index), Bound: 1, MaxBound: 1, Priority: schema.Normal})
	}
	expect.NoError(t, CheckWidths(expect.Must(schema.New(channels[:128]))))
	_, err := Train(t.Context(), expect.Must(schema.New(channels)), nil, Options{})
	if !errors.Is(err, ErrLaneTooWide) || !strings.Contains(err.Error(), "normal has 129") {
		t.Errorf("the error is %v, expected one that names the lane and its width", err)
	}
}
