package console

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestFleetSummaryNamesLinksThatNeedAttention(t *testing.T) {
	sites := map[string]siteReplicas{}
	for name, link := range map[string]*apiv1.Link{
		"a": {Name: "microwave", State: apiv1.LinkState_LINK_STATE_DOWN},
		"b": {Name: "satellite", ExhaustedIn: durationpb.New(0)},
		"c": {Name: "lte"},
	} {
		sites[name] = siteReplicas{"twin-1": {Replica: &apiv1.ReplicaStatus{Ready: true}, Links: []*apiv1.Link{link}}}
	}
	var output strings.Builder
	printer := NewPrinter(&output, false)
	printer.printFleetSummary(sites, nil, fleetHealth{})
	expect.NoError(t, printer.Flush())
	for text, expected := range map[string]bool{
		"IS DOWN (a: microwave": true, "RUNS OUT (b: satellite": true, "lte": false,
	} {
		expect.Equal(t, "presence of "+text, strings.Contains(output.String(), text), expected)
	}
}
