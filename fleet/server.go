package fleet

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
)

// keySize is the size of every public key and private seed, in bytes.
const keySize = 32

// Addresses holds the host:port addresses of one server.
type Addresses struct {
	// Address serves wallets over UDP and TCP.
	Address string
	// PeerAddress serves the other servers over mutual TLS.
	PeerAddress string
	// StatusAddress serves read-only status and metrics over HTTP.
	StatusAddress string
}

// DefaultPort is the customary port for wallets.
const DefaultPort = 7400

// BuildAddresses returns the addresses of a server on host, with wallets at
// port, peers at port+1 and status at port+2. An IPv6 host may have brackets.
func BuildAddresses(host string, port int) Addresses {
	joinPort := func(offset int) string { return net.JoinHostPort(strings.Trim(host, "[]"), strconv.Itoa(port+offset)) }
	return Addresses{joinPort(0), joinPort(1), joinPort(2)}
}

// Server is the public half of one server.
type Server struct {
	Addresses
	// IdentityKey authenticates the server on peer links.
	IdentityKey ed25519.PublicKey
	// ChannelKey is the X25519 key to which wallets seal requests with HPKE.
	ChannelKey []byte
	// OperatorKey verifies the operator's signatures of successions. See [Fleet.HasOperatorKeys].
	OperatorKey ed25519.PublicKey
}

var hostPattern = regexp.MustCompile(`^[0-9A-Za-z_.:%-]{1,253}$`)

// Validate returns an error wrapping [ErrInvalid] if an address or key of s is malformed.
func (s Server) Validate() error {
	for _, field := range [][2]string{{"address", s.Address}, {"peer_address", s.PeerAddress}, {"status_address", s.StatusAddress}} {
		host, portText, splitError := net.SplitHostPort(field[1])
		port, portError := strconv.ParseUint(portText, 10, 16)
		if splitError != nil || portError != nil || port == 0 || !hostPattern.MatchString(host) {
			return fmt.Errorf("%w: %s is %.80q, expected host:port with a port from 1 to 65535", ErrInvalid, field[0], field[1])
		}
	}
	if err := checkKeySize("identity_key", s.IdentityKey); err != nil {
		return err
	}
	if len(s.OperatorKey) > 0 {
		if err := checkKeySize("operator_key", s.OperatorKey); err != nil {
			return err
		}
	}
	return checkKeySize("channel_key", s.ChannelKey)
}

func checkKeySize(name string, key []byte) error {
	if len(key) != keySize {
		return fmt.Errorf("%w: %s has %d bytes, expected %d; the file is truncated or altered", ErrInvalid, name, len(key), keySize)
	}
	return nil
}

// serverFields is the stored form of a Server. The keys come last, so that a
// truncated file never ends in a shorter valid address, and the optional key first among them.
type serverFields struct {
	Address       string    `toml:"address,omitempty"`
	PeerAddress   string    `toml:"peer_address,omitempty"`
	StatusAddress string    `toml:"status_address,omitempty"`
	OperatorKey   base64Key `toml:"operator_key,omitempty"`
	IdentityKey   base64Key `toml:"identity_key,omitempty"`
	ChannelKey    base64Key `toml:"channel_key,omitempty"`
}

func (s Server) buildFields() serverFields {
	return serverFields{
		s.Address, s.PeerAddress, s.StatusAddress, base64Key(s.OperatorKey), base64Key(s.IdentityKey), s.ChannelKey,
	}
}

func (f serverFields) buildServer() Server {
	addresses := Addresses{f.Address, f.PeerAddress, f.StatusAddress}
	return Server{addresses, ed25519.PublicKey(f.IdentityKey), f.ChannelKey, ed25519.PublicKey(f.OperatorKey)}
}

type serverDocument struct {
	header
	serverFields
}

// Save writes s to a new file at path, for the party that assembles the fleet.
func (s Server) Save(path string) error {
	document := serverDocument{newHeader(formatServer), s.buildFields()}
	if len(s.OperatorKey) > 0 {
		document.Version = operatorKeyVersion
	}
	return createFile(path, encodeDocument(document), publicFileMode)
}

// LoadServer reads a file that [Server.Save] wrote.
func LoadServer(path string) (Server, error) {
	return loadFile(path, func(text []byte) (Server, error) {
		var document serverDocument
		if err := decodeDocument(text, formatServer, &document); err != nil {
			return Server{}, err
		}
		server := document.buildServer()
		return server, server.Validate()
	})
}
