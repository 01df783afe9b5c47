package deploy

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// drainFirstTwin drains twin-1 with linkAddress, and returns its node and a gateway's replicas.
func drainFirstTwin(t *testing.T, linkAddress string) (config.Node, []config.Endpoint) {
	directory := expect.Must(createDeployment(t, channelList))
	var plan Plan
	expect.NoError(t, config.Load(filepath.Join(directory, PlanName), &plan))
	added := plan.Twins[0]
	added.Name, added.Port = "twin-4", 19000
	plan.Twins[0].Drain, plan.Twins[0].LinkAddress = true, linkAddress
	plan.Twins = append(plan.Twins, added)
	expect.NoError(t, config.Save(filepath.Join(directory, PlanName), &plan))
	expect.Must(Apply(directory, nil))
	var settings config.Gateway
	expect.NoError(t, config.Load(filepath.Join(directory, "fenmark", "gateway-1", configName), &settings))
	return plan.Twins[0].GetNode(), settings.Replicas
}

func TestGatewayKeepsTheLinkAddressOfADrainedTwin(t *testing.T) {
	_, replicas := drainFirstTwin(t, "192.0.2.1:7001")
	if !slices.Contains(replicas, config.Endpoint{Name: "twin-1", Address: "192.0.2.1:7001"}) {
		t.Errorf("replicas is %v, expected the link_address of twin-1", replicas)
	}
}

func TestGatewayKeepsADrainedTwinWithoutALinkAddress(t *testing.T) {
	node, replicas := drainFirstTwin(t, "")
	if !slices.Contains(replicas, config.Endpoint{Name: node.Name, Address: node.LinkAddress}) {
		t.Errorf("replicas is %v, expected it to include twin-1", replicas)
	}
}

func TestGatewayKeepsTheTwinsThatRebalancingTakesItsSiteFrom(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	var plan Plan
	expect.NoError(t, config.Load(filepath.Join(directory, PlanName), &plan))
	applyPlan := func() {
		expect.NoError(t, config.Save(filepath.Join(directory, PlanName), &plan))
		expect.Must(Apply(directory, nil))
	}
	for number := range 3 {
		site := plan.Sites[0]
		site.Name = fmt.Sprint("site-", number)
		site.Gateways = slices.Clone(site.Gateways[:1])
		site.Gateways[0].Host = site.Name
		plan.Sites = append(plan.Sites, site)
	}
	applyPlan()
	for number := 4; number <= 12; number++ {
		added := plan.Twins[0]
		added.Name, added.Port = fmt.Sprint("twin-", number), 19000+10*number
		plan.Twins = append(plan.Twins, added)
	}
	applyPlan()
	applyPlan()
	for _, site := range plan.Sites {
		var settings config.Gateway
		expect.NoError(t, config.Load(filepath.Join(directory, site.Name, "gateway-1", configName), &settings))
		var names []string
		for _, replica := range settings.Replicas[:3] {
			names = append(names, replica.Name)
		}
		expect.Equal(t, "first replicas of "+site.Name, names, []string{"twin-1", "twin-2", "twin-3"})
	}
}
