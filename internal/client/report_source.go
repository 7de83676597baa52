package client

import (
	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/protocol/coin"
)

// ReportSource is a Client without coins that implements check.ReportSource for the accounts of a host.
type ReportSource struct {
	*Client
	batcher *check.ReportBatcher
}

// NewReportSource returns a ReportSource. The seed of config must be no account's.
func NewReportSource(config Config) *ReportSource {
	c := New(config, nil)
	return &ReportSource{c, check.NewReportBatcher(&c.rpc)}
}

// FetchReports implements check.ReportSource.
func (s *ReportSource) FetchReports(versions []coin.Version, done func(*check.SharedReports)) {
	s.engine.Lock()
	defer s.engine.Unlock()
	s.batcher.Add(versions, done)
}
