package wallet

import (
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// reportClientID is the wire.Envelope.Client of a host's shared checks for claims. No account has that number.
const reportClientID = groupClientID - 1

// openReportSource gives a host the client that asks about the sent coins of many accounts at once.
func (h *Host) openReportSource() {
	network := h.connection.GetBulkNetwork()
	config := network.BuildConfig(reportClientID, coin.Seed(generateSecret()))
	// A client without coins then seals its frames under the host's HPKE secret, which no tenant has.
	config.Driver, config.Observer, config.SharesDatagrams = storelessDriver{network}, &h.answers, true
	h.reportSource.Store(client.NewReportSource(config))
}
