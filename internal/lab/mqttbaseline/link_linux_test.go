//go:build interop

package mqttbaseline

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twinsync.example/twinsync/internal/lab/linkemu"
)

// Both ends have loopback addresses, so even a socket in the wrong namespace stays on this machine.
const (
	siteAddress  = "127.1.0.1"
	shoreAddress = "127.1.0.2"
	deviceName   = "link0"
	maxPacket    = 1500
)

// namespace is a network namespace whose only interface is a TUN device. It lives on one thread.
type namespace struct {
	calls chan func()
	tun   *os.File
}

func newNamespace(t *testing.T, address, peerAddress string) *namespace {
	n := &namespace{calls: make(chan func())}
	t.Cleanup(func() { close(n.calls) })
	go func() {
		// The thread stays locked, so the runtime ends it with this goroutine.
		runtime.LockOSThread()
		for call := range n.calls {
			call()
		}
	}()
	requireSuccess(t, n.run(func() error { return unix.Unshare(unix.CLONE_NEWNET) }))
	requireSuccess(t, n.run(n.openTUN))
	t.Cleanup(func() { requireSuccess(t, n.tun.Close()) })
	requireSuccess(t, n.run(func() error {
		command := exec.Command("ip", "-batch", "-")
		command.Stderr, command.Stdin = os.Stderr, strings.NewReader(
			"link set "+deviceName+" txqueuelen 10000 up\n"+
				"address add "+address+"/32 dev "+deviceName+" scope global\n"+
				"route add "+peerAddress+" dev "+deviceName+" congctl "+*congestionControl+"\n")
		return errors.Join(os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/route_localnet", []byte("1"), 0),
			command.Run())
	}))
	return n
}

// run calls call on the namespace's thread. The sockets and processes that it creates are in the namespace.
func (n *namespace) run(call func() error) error {
	result := make(chan error)
	n.calls <- func() { result <- call() }
	return <-result
}

// dial occupies the namespace's thread only to create the socket, so handshakes can overlap.
func (n *namespace) dial(address netip.AddrPort) (net.Conn, error) {
	var descriptor int
	if err := n.run(func() (err error) {
		descriptor, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		return err
	}); err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "socket")
	defer func() { _ = file.Close() }()
	if err := unix.Connect(descriptor,
		&unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		return nil, err
	}
	return net.FileConn(file)
}

func (n *namespace) openTUN() error {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	// The descriptor can be polled only once it is attached to a device.
	err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	n.tun = os.NewFile(uintptr(descriptor), deviceName)
	return err
}

// path carries the IP packets of one direction through a bottleneck.
type path struct {
	createdAt  time.Time
	mutex      sync.Mutex
	bottleneck *linkemu.Bottleneck
}

func startPath(t *testing.T, direction linkemu.Direction, conditions linkemu.Conditions, from, to *namespace) *path {
	p := &path{createdAt: time.Now(), bottleneck: linkemu.NewBottleneck(direction, conditions, *seed)}
	go func() {
		buffer := make([]byte, maxPacket)
		for size, err := from.tun.Read(buffer); err == nil; size, err = from.tun.Read(buffer) {
			// The bottleneck adds HeaderSize to each payload, so it gets the packet without that many bytes.
			packet := slices.Clone(buffer[:size])
			p.access(func(now time.Duration) {
				p.bottleneck.Send(now, linkemu.Packet{Payload: packet[linkemu.HeaderSize:], Destination: packet})
			})
		}
	}()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			p.access(func(now time.Duration) {
				for packet, exists := p.bottleneck.Receive(now); exists; packet, exists = p.bottleneck.Receive(now) {
					_, _ = to.tun.Write(packet.Destination.([]byte)) // It fails only after the test.
				}
			})
		}
	}()
	return p
}

func (p *path) access(call func(now time.Duration)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	call(time.Since(p.createdAt))
}

// getCounters returns the totals, and the intervals from since on.
func (p *path) getCounters(since time.Time) (counters linkemu.Counters) {
	p.access(func(now time.Duration) {
		counters = p.bottleneck.GetCounters(now, int(since.Sub(p.createdAt)/linkemu.IntervalLength))
	})
	return counters
}
