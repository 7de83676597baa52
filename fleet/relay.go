package fleet

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
)

const (
	formatRelayKey         = "lodestone-private-relay-key"
	formatRelay            = "lodestone-relay"
	formatRelayCertificate = "lodestone-relay-certificate"

	// DefaultRelayCertificateLifetime bounds the use of a stolen key at the servers that have not revoked it.
	DefaultRelayCertificateLifetime = 30 * 24 * time.Hour
	// MaxRelayCertificateLifetime is how far in the future a certificate may expire.
	MaxRelayCertificateLifetime = 90 * 24 * time.Hour
	// relayClockTolerance is how far the signer's clock may be ahead of the verifier's.
	relayClockTolerance = 24 * time.Hour
)

// Relay is the public half of a separate relay, which takes repair traffic off its operator's server.
type Relay struct {
	// Address serves wallets over UDP, and StatusAddress serves status and metrics over HTTP.
	Address, StatusAddress netip.AddrPort
	// Key authenticates the relay on its links to the servers.
	Key ed25519.PublicKey
}

// RelayCertificate is a server's statement that Relay works for it until Expiry.
type RelayCertificate struct {
	Relay
	Server    coin.ServerIndex
	Expiry    time.Time
	signature []byte
}

type relayFields struct {
	Address       string    `toml:"address"`
	StatusAddress string    `toml:"status_address"`
	Key           base64Key `toml:"key"`
}

type relayDocument struct {
	header
	relayFields
}

type relayCertificateDocument struct {
	header
	relayFields
	Server    uint8     `toml:"server"`
	Expiry    int64     `toml:"expiry_unix_seconds"`
	Signature base64Key `toml:"signature"`
}

// GenerateRelayKey returns a new private key for one relay.
func GenerateRelayKey() ed25519.PrivateKey { return generateSigningKey() }

// SaveRelayKey writes key to a new file at path with mode 0600. It never replaces a file.
func SaveRelayKey(path string, key ed25519.PrivateKey) error {
	return saveKey(path, formatRelayKey, key.Seed(), privateFileMode)
}

// LoadRelayKey reads a file that [SaveRelayKey] wrote.
func LoadRelayKey(path string) (ed25519.PrivateKey, error) {
	return loadPrivateKey(path, formatRelayKey)
}

// ParseRelay returns the Relay with key and the two addresses, or an error wrapping [ErrInvalid].
// The addresses are IP:port, because wallets get them in a datagram and look up no name for them.
func ParseRelay(address, statusAddress string, key ed25519.PublicKey) (Relay, error) {
	var parsed [2]netip.AddrPort
	for index, field := range [][2]string{{"address", address}, {"status_address", statusAddress}} {
		value, err := netip.ParseAddrPort(field[1])
		ip := value.Addr().Unmap()
		if err != nil || value.Port() == 0 || ip.Zone() != "" || !ip.IsGlobalUnicast() && !ip.IsLoopback() {
			return Relay{}, fmt.Errorf("%w: %s is %.80q, expected a unicast IP address and a port from 1 to 65535",
				ErrInvalid, field[0], field[1])
		}
		parsed[index] = netip.AddrPortFrom(ip, value.Port())
	}
	return Relay{parsed[0], parsed[1], key}, checkKeySize("key", key)
}

func (r Relay) buildFields() relayFields {
	return relayFields{r.Address.String(), r.StatusAddress.String(), base64Key(r.Key)}
}

func (f relayFields) parseRelay() (Relay, error) {
	return ParseRelay(f.Address, f.StatusAddress, ed25519.PublicKey(f.Key))
}

// Save writes r to a new file at path. It never replaces a file.
func (r Relay) Save(path string) error {
	return createFile(path, encodeDocument(relayDocument{newHeader(formatRelay), r.buildFields()}), publicFileMode)
}

// LoadRelay reads a file that [Relay.Save] wrote.
func LoadRelay(path string) (Relay, error) {
	return loadFile(path, func(text []byte) (Relay, error) {
		var document relayDocument
		if err := decodeDocument(text, formatRelay, &document); err != nil {
			return Relay{}, err
		}
		return document.parseRelay()
	})
}

// CertifyRelay returns the certificate with which the server of identity accepts relay from now on, for lifetime.
// Its error wraps [ErrInvalid] if identity is no current one of f, or if lifetime is out of range.
func (f *Fleet) CertifyRelay(
	relay Relay, identity *Identity, now time.Time, lifetime time.Duration,
) (*RelayCertificate, error) {
	server, err := f.FindServer(identity)
	if err != nil {
		return nil, err
	}
	if lifetime < time.Second || lifetime > MaxRelayCertificateLifetime {
		return nil, fmt.Errorf("%w: the lifetime is %v, expected 1s to %v",
			ErrInvalid, lifetime, MaxRelayCertificateLifetime)
	}
	certificate := &RelayCertificate{Relay: relay, Server: server, Expiry: time.Unix(now.Add(lifetime).Unix(), 0)}
	certificate.signature = ed25519.Sign(identity.SigningKey, certificate.buildStatement(f.ID))
	return certificate, nil
}

// buildStatement returns the signed bytes. No other message that an identity key signs starts with its label.
func (c *RelayCertificate) buildStatement(fleetID ID) []byte {
	return fmt.Appendf(nil, "lodestone relay certificate v1 %x %d %x %v %v %d",
		fleetID, c.Server, []byte(c.Key), c.Address, c.StatusAddress, c.Expiry.Unix())
}

// VerifyRelay returns an error wrapping [ErrInvalid] unless certificate is for key, is valid at now, and was signed
// by the current identity of its server. A certificate thus ends with the succession that replaces its signer.
func (f *Fleet) VerifyRelay(certificate *RelayCertificate, key ed25519.PublicKey, now time.Time) error {
	expiry, statement := certificate.Expiry.UTC().Format(time.RFC3339), certificate.buildStatement(f.ID)
	switch {
	case !certificate.Key.Equal(key):
		return fmt.Errorf("%w: the certificate is for another relay's key", ErrInvalid)
	case !ed25519.Verify(f.Servers[certificate.Server].IdentityKey, statement, certificate.signature):
		return fmt.Errorf("%w: the certificate was not signed by server %d of fleet %x at sequence %d; "+
			"it is altered, of another fleet, or of a replaced server", ErrInvalid, certificate.Server, f.ID,
			f.GetSequence())
	//safeguard:false separate-relay-certificate-expires
	case !now.Before(certificate.Expiry):
		return fmt.Errorf("%w: the certificate expired at %s; run 'lodestone server certify' again", ErrInvalid, expiry)
	case certificate.Expiry.Sub(now) > MaxRelayCertificateLifetime+relayClockTolerance:
		return fmt.Errorf("%w: the certificate expires at %s, expected at most %v from now; check the clocks",
			ErrInvalid, expiry, MaxRelayCertificateLifetime)
	}
	return nil
}

// Encode returns the text of the certificate's file.
func (c *RelayCertificate) Encode() []byte {
	return encodeDocument(relayCertificateDocument{
		newHeader(formatRelayCertificate), c.buildFields(), uint8(c.Server), c.Expiry.Unix(), c.signature,
	})
}

// Save writes c to path, atomically. It replaces an earlier certificate, and no other file.
// If path is a symbolic link, it replaces the target. It refuses a mounted file, and one with several hard links.
func (c *RelayCertificate) Save(path string) error {
	path, err := vfs.OS.ResolveLink(path)
	if err != nil {
		return err
	}
	if _, err := LoadRelayCertificate(path); errors.Is(err, fs.ErrNotExist) {
		return createFile(path, c.Encode(), publicFileMode)
	} else if err != nil {
		return fmt.Errorf("%w, and is not a relay certificate: %v", fs.ErrExist, err.Error())
	}
	if vfs.OS.IsExternal(path) {
		return fmt.Errorf("%s is a mounted file, which cannot be replaced atomically; mount its directory instead", path)
	}
	if err := vfs.CheckSingleName(vfs.OS, path); err != nil {
		return err
	}
	// vfs.WriteFile would leave a file that only its owner can read.
	temporaryPath := path + "." + rand.Text()[:8] + vfs.TemporarySuffix
	if err := createFile(temporaryPath, c.Encode(), publicFileMode); err != nil {
		return err
	}
	if err := vfs.OS.Rename(temporaryPath, path); err != nil {
		return errors.Join(err, vfs.OS.Remove(temporaryPath))
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

// ParseRelayCertificate is the inverse of [RelayCertificate.Encode]. It does not verify the certificate.
func ParseRelayCertificate(text []byte) (*RelayCertificate, error) {
	var document relayCertificateDocument
	if err := decodeDocument(text, formatRelayCertificate, &document); err != nil {
		return nil, err
	}
	if document.Server >= ServerCount {
		return nil, fmt.Errorf("%w: server is %d, expected 0 to %d", ErrInvalid, document.Server, ServerCount-1)
	}
	relay, err := document.parseRelay()
	if err != nil {
		return nil, err
	}
	server, expiry := coin.ServerIndex(document.Server), time.Unix(document.Expiry, 0)
	return &RelayCertificate{relay, server, expiry, document.Signature}, nil
}

// LoadRelayCertificate is [ParseRelayCertificate] for the file at path.
func LoadRelayCertificate(path string) (*RelayCertificate, error) {
	return loadFile(path, ParseRelayCertificate)
}
