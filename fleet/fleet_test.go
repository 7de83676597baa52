package fleet_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
)

func buildIdentity(index int) *fleet.Identity {
	return &fleet.Identity{
		SigningKey:    ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, 32)),
		ChannelSecret: [32]byte{1: byte(index + 1)},
	}
}

func buildFleet(t testing.TB) *fleet.Fleet {
	t.Helper()
	var servers []fleet.Server
	for index := range fleet.ServerCount {
		host := fmt.Sprintf("server%d.example", index)
		servers = append(servers, buildIdentity(index).DescribeServer(fleet.Addresses{
			Address: host + ":7400", PeerAddress: host + ":7401", StatusAddress: host + ":7402",
		}))
	}
	built, err := fleet.New(fleet.GetPublicKey(buildIdentity(100).SigningKey), servers)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func TestVersion1FilesMatchGoldenVectors(t *testing.T) {
	expected, identity := buildFleet(t), buildIdentity(3)
	checkGoldenFile(t, "fleet.toml", expected, expected.Save, fleet.Load)
	checkGoldenFile(t, "server.toml", expected.Servers[3], expected.Servers[3].Save, fleet.LoadServer)
	checkGoldenFile(t, "identity.toml", identity, identity.Save, fleet.LoadIdentity)
	checkGoldenFile(t, "mint-private.toml", identity.SigningKey,
		func(path string) error { return fleet.SaveMintKey(path, identity.SigningKey) }, fleet.LoadMintKey)
	checkGoldenFile(t, "mint-public.toml", expected.MintKey,
		func(path string) error { return fleet.SaveMintPublicKey(path, expected.MintKey) }, fleet.LoadMintPublicKey)
}

func checkGoldenFile[Value any](t *testing.T, name string, expected Value, save func(string) error, load func(string) (Value, error)) {
	t.Helper()
	goldenPath, path := filepath.Join("testdata", name), filepath.Join(t.TempDir(), name)
	if err := save(path); err != nil {
		t.Fatal(err)
	}
	if err := save(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("%s: second save returned %v, expected fs.ErrExist", name, err)
	}
	saved, _ := os.ReadFile(path)
	if golden, err := os.ReadFile(goldenPath); err != nil || !bytes.Equal(saved, golden) {
		t.Errorf("%s differs from the golden vector (error %v):\n%s", name, err, saved)
	}
	if loaded, err := load(goldenPath); err != nil || !reflect.DeepEqual(loaded, expected) {
		t.Errorf("%s: loaded %v with error %v, expected %v", name, loaded, err, expected)
	}
}

func TestParseIgnoresPasteArtifacts(t *testing.T) {
	expected := buildFleet(t)
	text := string(expected.Encode())
	for name, variant := range map[string]string{
		"byte order mark":   "\uFEFF" + text,
		"CRLF":              strings.ReplaceAll(text, "\n", "\r\n"),
		"spaces":            "\n  " + strings.ReplaceAll(text, "\n", " \n\t\u00a0"),
		"wrapped lines":     regexp.MustCompile(`.{17}`).ReplaceAllString(text, "$0\n"),
		"Markdown fence":    "```toml\n" + text + "```\n",
		"comment":           "# Production fleet; don't edit the keys.\n" + text,
		"UTF-16":            "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00",
		"CR":                strings.ReplaceAll("# Comment\n"+text, "\n", "\r"),
		"curly quotes":      regexp.MustCompile(`'(.*)'`).ReplaceAllString(text, "‘$1’"),
		"quoted mail":       "Hi, here's the file:\n\n> " + strings.ReplaceAll(text, "\n", "\n> ") + "\nThanks,\nOperations\n",
		"mail header":       "Content-Type: text/plain;\n\tcharset=\"us-ascii\"\n\n" + text,
		"mail signature":    text + "[cid:image001.png]\n=====\nhttps://example.net/?lang=en&page=2\n",
		"no final line end": strings.TrimSpace(text),
	} {
		if parsed, err := fleet.Parse([]byte(variant)); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("%s: error %v, or a different fleet", name, err)
		}
	}
}

func TestParseNamesTruncation(t *testing.T) {
	text := bytes.TrimSpace(buildFleet(t).Encode())
	for size := range text {
		if size > 300 && size < len(text)-300 && size%97 != 0 {
			continue
		}
		if _, err := fleet.Parse(text[:size]); !errors.Is(err, fleet.ErrInvalid) || !strings.Contains(err.Error(), "truncated") {
			t.Fatalf("first %d bytes: error %v, expected one that names truncation", size, err)
		}
	}
}

func TestParseNamesAlteration(t *testing.T) {
	text := string(buildFleet(t).Encode())
	keys := regexp.MustCompile(`identity_key = '(.*)'`).FindAllStringSubmatch(text, 2)
	for _, test := range []struct{ old, replacement, expected string }{
		{keys[0][1], "A" + keys[0][1][1:], "was altered"},
		{keys[0][1], "!" + keys[0][1][1:], "not base64"},
		{keys[0][1], keys[1][1], "already used by server 0"},
		{"version = 1", "version = '1'", `version is "1"`},
		{"version = 1", "version = 5", "version is 5"},
		{"lodestone-fleet", "lodestone-server", "format is"},
		{"server3.example:7400", "server3.example", "server 3: invalid description: address"},
		{"peer_address", "pear_address", "unknown field"},
		{text, text + "address = server:7400", "not TOML"},
		{text, text + "Or this one:\n" + text, "not TOML"},
		{"format", strings.Repeat(" ", fleet.MaxFileSize), "more than"},
	} {
		_, err := fleet.Parse([]byte(strings.Replace(text, test.old, test.replacement, 1)))
		if !errors.Is(err, fleet.ErrInvalid) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error %v, expected it to contain %q", err, test.expected)
		}
	}
}

func TestMovingServerKeepsID(t *testing.T) {
	original := buildFleet(t)
	moved, err := fleet.Parse(bytes.ReplaceAll(original.Encode(), []byte("server3.example"), []byte("[2001:db8::3]")))
	if err != nil || moved.ID != original.ID || moved.GetAddresses()[3] != "[2001:db8::3]:7400" {
		t.Fatalf("moved fleet is %v with error %v, expected ID %x and the new address", moved, err, original.ID)
	}
}

func TestHostMayHaveIPv6Brackets(t *testing.T) {
	for _, host := range []string{"::1", "[::1]"} {
		if address := fleet.BuildAddresses(host, 7400).Address; address != "[::1]:7400" {
			t.Errorf("host %s gives the address %s, expected [::1]:7400", host, address)
		}
	}
}

func TestFindServer(t *testing.T) {
	built := buildFleet(t)
	if index, err := built.FindServer(buildIdentity(7)); err != nil || index != 7 {
		t.Errorf("index %d with error %v, expected 7", index, err)
	}
	if _, err := built.FindServer(fleet.GenerateIdentity()); !errors.Is(err, fleet.ErrInvalid) {
		t.Errorf("unknown identity: error %v, expected ErrInvalid", err)
	}
}

func TestIdentityStaysPrivate(t *testing.T) {
	identity, path := fleet.GenerateIdentity(), filepath.Join(t.TempDir(), "identity")
	if err := identity.Save(path); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("file is %v with error %v, expected mode 0600", info, err)
	}
	if printed := fmt.Sprintf("%v %x", identity, *identity); printed != "[redacted] [redacted]" {
		t.Errorf("identity prints as %q", printed)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(buildFleet(f).Encode())
	f.Add([]byte("format='lodestone-fleet' version=1 [[servers]]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := fleet.Parse(text)
		if err != nil {
			return
		}
		if reparsed, err := fleet.Parse(parsed.Encode()); err != nil || !reflect.DeepEqual(reparsed, parsed) {
			t.Fatalf("round trip gave another fleet, or error %v", err)
		}
	})
}
