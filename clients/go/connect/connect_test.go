package connect

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

func TestOnlyASubscriberSeesItsTimeouts(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for request, isSeen := range map[string]bool{
		"*2\r\n$9\r\nsubscribe\r\n$4\r\nnews\r\n":   true,
		"*2\r\n$10\r\nssubscribe\r\n$4\r\nnews\r\n": true,
		"*2\r\n$4\r\nincr\r\n$9\r\nsubscribe\r\n":   false,
	} {
		conn, err := dialSendOnce(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.Write([]byte(request))
		conn.SetReadDeadline(time.Now())
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) != isSeen {
			t.Errorf("after %q, a read gave %v", request, err)
		}
	}
}
