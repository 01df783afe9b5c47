package protocol

import (
	"fmt"
	"sort"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLargestAcceptedChannelListFitsOneMessage(t *testing.T) {
	channels := make([]schema.Channel, schema.MaxChannelCount)
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprintf("c%0127d", index), Unit: strings.Repeat("u", 128)}
	}
	acceptedCount := sort.Search(len(channels), func(index int) bool {
		_, err := schema.New(channels[:index+1])
		return err != nil
	})
	upload := SchemaUpload{Schema: expect.Must(schema.New(channels[:acceptedCount]))}
	if size := len(upload.Append(nil)); size > MaxPayloadSize || size < MaxPayloadSize-1000 {
		t.Errorf("the largest list takes %d bytes, expected just below %d", size, MaxPayloadSize)
	}
}
