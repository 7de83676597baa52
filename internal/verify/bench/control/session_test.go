package control

import (
	"net"
	"testing"
	"time"
)

func TestPartOfALargeMessageCountsAsASignOfLife(t *testing.T) {
	local, remote := net.Pipe()
	defer local.Close()
	go func() {
		_, _ = remote.Write([]byte{1})
		_ = remote.Close()
	}()
	s := new(session)
	s.heardAt.Store(new(time.Time))
	if _, err := (sessionReader{local, s}).Read(make([]byte, 1)); err != nil || s.getHeardAt().IsZero() {
		t.Errorf("the read returned %v and heardAt is %v, expected nil and the present", err, s.getHeardAt())
	}
}
