package tickets

import (
	"crypto/tls"
	"net"
)

// CloseWithReset makes a close discard what the network has yet to deliver, so that it cannot arrive late.
func CloseWithReset(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	transport := conn
	if secure, isSecure := conn.(*tls.Conn); isSecure {
		transport = secure.NetConn()
	}
	if tcp, isTCP := transport.(*net.TCPConn); isTCP {
		// This fails only if the connection has ended already.
		_ = tcp.SetLinger(0)
	}
	return conn, nil
}
