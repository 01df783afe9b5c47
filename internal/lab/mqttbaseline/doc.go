// Package mqttbaseline measures the usual alternative to twinsync: Sparkplug B report by exception
// over the kernel's TCP, the emulated link and Mosquitto. It is a test with the build tag "interop",
// and needs root for its two network namespaces:
//
//	go test -tags interop -v ./internal/lab/mqttbaseline -workload storm -devices 600 \
//		-duration 120s -compress -allow-backlog
//
// Add -args -help for the other flags. Without flags it is a short check of the apparatus.
package mqttbaseline
