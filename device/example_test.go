package device_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"twinsync.example/twinsync/device"
)

func Example() {
	site := startTestSite() // In production, `twinsync init` writes the credential.
	defer site.close()

	turbine, err := device.Open(device.Config{
		CredentialFile: site.getPath("wtg0001.pem"),
		DataDirectory:  site.getPath("data"),
		Gateways:       site.listAddresses(),
		Channels: []device.Channel{
			{Name: "rotor_speed", Unit: "rpm", Bound: 0.02, MaxBound: 0.08, Priority: device.High},
			{Name: "oil_temperature", Unit: "degC", Bound: 0.1, MaxBound: 1.6, Priority: device.Normal},
			{Name: "energy", Unit: "Wh", Kind: device.KindUint, Priority: device.Low},
		},
	})
	if err != nil {
		panic(err)
	}
	defer func() { _ = turbine.Close() }()

	err = turbine.Write(device.Float("rotor_speed", 12.08), device.Float("oil_temperature", math.NaN()),
		device.Uint("energy", 1<<60))
	if err != nil && !device.IsWarning(err) {
		panic(err)
	}

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := turbine.WaitUntilSaved(ctx); err != nil {
		panic(err)
	}
	fmt.Println("rows saved:", turbine.Status().RowsSaved)
	// Output: rows saved: 1
}

func ExampleDevice_WriteAt() {
	site := startTestSite()
	defer site.close()
	turbine, err := device.Open(site.newConfig())
	if err != nil {
		panic(err)
	}
	defer func() { _ = turbine.Close() }()

	sampledAt := time.Now()
	fmt.Println(turbine.WriteAt(sampledAt, device.Float("speed", 12.08)))

	// A late reading is kept for history and does not replace the live value.
	err = turbine.WriteAt(sampledAt.Add(-time.Second), device.Float("speed", 11.9))
	fmt.Println(device.IsWarning(err), errors.Is(err, device.ErrTimestampBackward))
	// Output:
	// <nil>
	// true true
}
