package daemon

import (
	"crypto/ed25519"
	"errors"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/transport"
)

// relayLinkHandler passes the messages of a separate relay to the Node while its certificate is valid.
// It implements transport.RelayHandler.
type relayLinkHandler struct {
	*server.RelayLink
	process     *process
	running     *runningNode
	certificate *fleet.RelayCertificate
	// verifiedIn is the fleet in which the certificate was last verified.
	verifiedIn *fleet.Fleet
	// revocationCheckAt is the boot-clock time from which the next message needs a check for a revocation.
	revocationCheckAt time.Duration
	// renewalAllowedAt is the boot-clock time from which the relay may send its next renewal.
	renewalAllowedAt time.Duration
}

// acceptRelay implements transport.RelayAcceptor.
func (p *process) acceptRelay(
	key ed25519.PublicKey, text []byte, connection *transport.RelayConnection,
) (transport.RelayHandler, error) {
	certificate, err := fleet.ParseRelayCertificate(text)
	if err != nil {
		return nil, err
	}
	handler := &relayLinkHandler{process: p, running: p.running.Load(), certificate: certificate}
	handler.verifiedIn = p.tracker.GetFleet()
	if err := handler.verifiedIn.VerifyRelay(certificate, key, p.WallClock()); err != nil {
		return nil, err
	}
	if certificate.Server == p.self {
		p.ownRelays.recordContact(certificate, readBootClock())
	}
	if err := handler.checkRevocation(); err != nil {
		return nil, err
	}
	if handler.running == nil {
		return nil, ErrNotRunning
	}
	handler.RelayLink, err = handler.running.node.AddRelay(relaytable.Connection{
		Operator: certificate.Server, Key: key, Address: certificate.Address, StatusAddress: certificate.StatusAddress,
		Expiry: certificate.Expiry.UTC(), Close: connection.Close, Send: connection.Send,
	})
	if err != nil {
		p.Logger.Warn("refused a relay", "address", certificate.Address, "error", err)
		return nil, err
	}
	return handler, nil
}

// HandleMessages verifies the certificate again at its expiry, and after each change of the fleet.
func (h *relayLinkHandler) HandleMessages(messages [][]byte) error {
	current, now := h.process.tracker.GetFleet(), h.process.WallClock()
	//safeguard:false separate-relay-link-ends-with-certificate
	if current != h.verifiedIn || !now.Before(h.certificate.Expiry) {
		if err := current.VerifyRelay(h.certificate, h.certificate.Key, now); err != nil {
			return err
		}
		h.verifiedIn = current
	}
	if err := h.checkRevocation(); err != nil {
		return err
	}
	h.RelayLink.HandleMessages(messages)
	return nil
}

// HandleRenewal adopts a valid certificate for the same relay. After an error the relay connects again, with its latest one.
func (h *relayLinkHandler) HandleRenewal(text []byte) error {
	// A verification is outside the link's budget of work.
	now := readBootClock()
	if now < h.renewalAllowedAt {
		return errors.New("the relay renews its certificate too often")
	}
	h.renewalAllowedAt = now + certificateCheckInterval/2
	next, err := fleet.ParseRelayCertificate(text)
	if err != nil {
		return err
	}
	current := h.process.tracker.GetFleet()
	if err := verifyRenewal(current, h.certificate, next, h.process.WallClock()); err != nil {
		return err
	}
	h.certificate, h.verifiedIn = next, current
	h.SetExpiry(next.Expiry.UTC())
	if next.Server == h.process.self {
		h.process.ownRelays.recordContact(next, now)
	}
	return nil
}

// HandleStop makes the server forget the relay, which its operator has removed or will start again.
func (h *relayLinkHandler) HandleStop() {
	if h.certificate.Server == h.process.self {
		h.process.ownRelays.remove(h.certificate.Key)
	}
}

// verifyRenewal returns an error unless next is valid at now, and is for the relay of current.
func verifyRenewal(description *fleet.Fleet, current, next *fleet.RelayCertificate, now time.Time) error {
	if next.Server != current.Server || next.Address != current.Address || next.StatusAddress != current.StatusAddress {
		return errors.New("the certificate names another server or other addresses; restart the relay to use it")
	}
	return description.VerifyRelay(next, current.Key, now)
}

// checkRevocation looks for a revocation of the relay's key once per certificateCheckInterval.
func (h *relayLinkHandler) checkRevocation() error {
	now := readBootClock()
	if now < h.revocationCheckAt {
		return nil
	}
	h.revocationCheckAt = now + certificateCheckInterval
	return h.process.GetRecords().CheckRevocation(h.certificate.Key)
}
