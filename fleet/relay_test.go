package fleet_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/fleet"
)

var signingTime = time.Unix(1_800_000_000, 0)

func buildRelayCertificate(t *testing.T) *fleet.RelayCertificate {
	key := fleet.GetPublicKey(buildIdentity(150).SigningKey)
	relay := requireValue(fleet.ParseRelay("192.0.2.17:7400", "[2001:db8::17]:7402", key))
	return requireValue(buildFleet(t).CertifyRelay(relay, buildIdentity(3), signingTime, time.Hour))
}

func TestRelayFilesMatchGoldenVectors(t *testing.T) {
	certificate, key := buildRelayCertificate(t), buildIdentity(150).SigningKey
	checkGoldenFile(t, "relay.toml", certificate.Relay, certificate.Relay.Save, fleet.LoadRelay)
	checkGoldenFile(t, "relay-key.toml", key, func(path string) error { return fleet.SaveRelayKey(path, key) },
		fleet.LoadRelayKey)
	golden := requireValue(os.ReadFile("testdata/relay-certificate.toml"))
	if string(golden) != string(certificate.Encode()) {
		t.Errorf("the certificate differs from the golden vector:\n%s", certificate.Encode())
	}
}

func TestRelayCertificateEndsAtItsExpiryAndWithItsSigner(t *testing.T) {
	current, certificate := buildFleet(t), buildRelayCertificate(t)
	otherFleet := buildFleet(t)
	otherFleet.ID[0]++
	for name, test := range map[string]struct {
		fleet    *fleet.Fleet
		age      time.Duration
		expected string
	}{
		"last second":           {current, time.Hour - time.Second, ""},
		"other server replaced": {replaceServer(current, 4, 60), 0, ""},
		"expired":               {current, time.Hour, "expired at 2027-01-15T09:00:00Z"},
		"signed in the future":  {current, -100 * 24 * time.Hour, "check the clocks"},
		"signer replaced":       {replaceServer(current, 3, 60), 0, "not signed by server 3"},
		"other fleet":           {otherFleet, 0, "not signed by server 3"},
	} {
		err := test.fleet.VerifyRelay(certificate, certificate.Key, signingTime.Add(test.age))
		isRefusal := errors.Is(err, fleet.ErrInvalid) && strings.Contains(err.Error(), test.expected)
		if test.expected == "" && err != nil || test.expected != "" && !isRefusal {
			t.Errorf("%s: error %v, expected %q", name, err, test.expected)
		}
	}
	if err := current.VerifyRelay(certificate, current.MintKey, signingTime); !errors.Is(err, fleet.ErrInvalid) {
		t.Errorf("another key gave %v, expected %v", err, fleet.ErrInvalid)
	}
}

func TestEveryFieldOfARelayCertificateIsSigned(t *testing.T) {
	current, text := buildFleet(t), string(buildRelayCertificate(t).Encode())
	for original, altered := range map[string]string{
		"": "", "192.0.2.17": "192.0.2.18", ":7400": ":7401", ":7402": ":7403", "server = 3": "server = 4",
		"server = ": "server = 2", "1800003600": "1800003601", "key = 'f": "key = 'A",
	} {
		if !strings.Contains(text, original) {
			t.Fatalf("the certificate lacks %q:\n%s", original, text)
		}
		certificate, err := fleet.ParseRelayCertificate([]byte(strings.Replace(text, original, altered, 1)))
		if err == nil {
			err = current.VerifyRelay(certificate, certificate.Key, signingTime)
		}
		if errors.Is(err, fleet.ErrInvalid) != (original != altered) {
			t.Errorf("replacing %q by %q gave the error %v", original, altered, err)
		}
	}
}

func TestRelayNeedsUnicastIPAddresses(t *testing.T) {
	for _, address := range []string{
		"relay.example:7400", "0.0.0.0:7400", "224.0.0.1:7400", "192.0.2.1:0", "192.0.2.1",
	} {
		_, err := fleet.ParseRelay(address, "192.0.2.1:7402", buildFleet(t).MintKey)
		if !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("%s gave the error %v, expected %v", address, err, fleet.ErrInvalid)
		}
	}
}

func TestRelayCertificateReplacesOnlyACertificate(t *testing.T) {
	certificate, directory := buildRelayCertificate(t), t.TempDir()
	path, identityPath := filepath.Join(directory, "certificate.toml"), filepath.Join(directory, "identity.toml")
	err := errors.Join(certificate.Save(path), certificate.Save(path), buildIdentity(3).Save(identityPath))
	if err != nil {
		t.Fatal(err)
	}
	if err := certificate.Save(identityPath); !errors.Is(err, fs.ErrExist) {
		t.Errorf("saving over an identity gave %v, expected %v", err, fs.ErrExist)
	}
	requireValue(fleet.LoadIdentity(identityPath))
}

func TestRelayCertificateKeepsLinks(t *testing.T) {
	certificate, directory := buildRelayCertificate(t), t.TempDir()
	path, linkPath := filepath.Join(directory, "certificate.toml"), filepath.Join(directory, "link.toml")
	if err := errors.Join(certificate.Save(path), os.Symlink(path, linkPath)); err != nil {
		t.Fatal(err)
	}
	certificate.Expiry = certificate.Expiry.Add(time.Hour)
	if err := certificate.Save(linkPath); err != nil {
		t.Fatal(err)
	}
	if expiry := requireValue(fleet.LoadRelayCertificate(path)).Expiry; !expiry.Equal(certificate.Expiry) {
		t.Errorf("the link's target has the expiry %v, expected %v", expiry, certificate.Expiry)
	}
	if err := os.Link(path, filepath.Join(directory, "hard-link.toml")); err != nil {
		t.Fatal(err)
	}
	if err := certificate.Save(path); err == nil {
		t.Error("Save replaced one of two hard links, expected an error")
	}
}
