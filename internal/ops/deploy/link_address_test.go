package deploy

import (
	"path/filepath"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestGatewayKeepsTheLinkAddressOfADrainedTwin(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	var plan Plan
	expect.NoError(t, config.Load(filepath.Join(directory, PlanName), &plan))
	added := plan.Twins[0]
	added.Name, added.Port = "twin-4", 19000
	plan.Twins[0].Drain, plan.Twins[0].LinkAddress = true, "192.0.2.1:7001"
	plan.Twins = append(plan.Twins, added)
	expect.NoError(t, config.Save(filepath.Join(directory, PlanName), &plan))
	expect.Must(Apply(directory, nil))
	var settings config.Gateway
	expect.NoError(t, config.Load(filepath.Join(directory, "fenmark", "gateway-1", configName), &settings))
	if !slices.Contains(settings.Replicas, config.Endpoint{Name: "twin-1", Address: "192.0.2.1:7001"}) {
		t.Errorf("replicas is %v, expected the link_address of twin-1", settings.Replicas)
	}
}
