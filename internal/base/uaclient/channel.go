package uaclient

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uacp"
	"github.com/gopcua/opcua/uasc"
)

const (
	// maxChunkOverhead covers the headers, padding and signature of a chunk.
	maxChunkOverhead = 128
	// These limit a response. The count covers that size in the smallest chunks of 8 KiB.
	maxResponseSize, maxResponseChunkCount = 16 << 20, 4096
)

// openChannel does not use the endpoint's own URL: servers often advertise a host name that only they can resolve.
func (c *Client) openChannel(ctx context.Context) (*identity, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*c.options.Timeout)
	defer cancel()
	endpoints, err := c.getEndpoints(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the endpoints: %w", err)
	}
	identity, err := c.options.prepareIdentity(endpoints)
	if err == nil {
		err = c.dial(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := c.openSecureChannel(ctx, identity.channel); err != nil {
		return nil, fmt.Errorf("open a secure channel (check that the server trusts %s): %w",
			filepath.Join(c.options.Directory, clientCertificateFile), err)
	}
	return identity, nil
}

// getEndpoints uses a connection of its own, without security or the session.
func (c *Client) getEndpoints(ctx context.Context) ([]*ua.EndpointDescription, error) {
	discovery, config := &Client{options: c.options}, opcua.DefaultClientConfig()
	defer discovery.closeChannel()
	config.RequestTimeout = c.options.Timeout
	err := discovery.dial(ctx)
	if err == nil {
		err = discovery.openSecureChannel(ctx, config)
	}
	if err != nil {
		return nil, err
	}
	response, err := send[*ua.GetEndpointsResponse](ctx, discovery,
		&ua.GetEndpointsRequest{EndpointURL: c.options.URL})
	if err != nil {
		return nil, err
	}
	return response.Endpoints, nil
}

// dial sets conn. The server's Acknowledge states its own buffers and the limits of a request (OPC 10000-6, section
// 7.1.2.4). gopcua takes them for the client's buffers and the limits of a response, so conn gets the right ones.
func (c *Client) dial(ctx context.Context) error {
	server, err := (&uacp.Dialer{Dialer: &net.Dialer{Timeout: c.options.Timeout}}).Dial(ctx, c.options.URL)
	if err != nil {
		return err
	}
	sendSize := min(server.ReceiveBufSize(), uacp.DefaultSendBufSize)
	c.maxMessageSize = int(min(uint64(server.MaxMessageSize()), maxResponseSize,
		uint64(server.MaxChunkCount())*uint64(sendSize-maxChunkOverhead)))
	c.conn, err = uacp.NewConn(server.TCPConn, &uacp.Acknowledge{
		ReceiveBufSize: uacp.DefaultReceiveBufSize, SendBufSize: sendSize,
		MaxMessageSize: maxResponseSize, MaxChunkCount: maxResponseChunkCount,
	})
	return err
}

func (c *Client) openSecureChannel(ctx context.Context, config *uasc.Config) (err error) {
	// A failure of the channel also fails its requests, so nobody receives from the error channel.
	if c.channel, err = uasc.NewSecureChannel(c.options.URL, c.conn, config, make(chan error)); err != nil {
		return err
	}
	return c.channel.Open(ctx)
}

func (c *Client) closeChannel() {
	if c.conn == nil {
		return
	}
	conn := c.conn
	timer := time.AfterFunc(closeTimeout, func() { _ = conn.Close() }) // The channel's last message can block.
	if c.channel != nil {
		_ = c.channel.Close()
	}
	timer.Stop()
	_ = conn.Close()
	c.conn, c.channel = nil, nil
}
