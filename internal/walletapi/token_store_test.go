package walletapi

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/filedamage"
	"example.com/lodestone/wallet"
)

// countValidTokens returns how many of tokens, by wallet ID, a store with content accepts.
func countValidTokens(directory string, content []byte, tokens map[string]string) (count int, err error) {
	if err := os.WriteFile(filepath.Join(directory, tokenStoreFileName), content, 0o600); err != nil {
		return 0, err
	}
	store, err := OpenTokenStore(directory)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	for id, token := range tokens {
		if isValid, err := store.checkToken(id, token); err != nil {
			return 0, err
		} else if isValid {
			count++
		}
	}
	return count, nil
}

func TestDamagedTokenStoreNeverUndoesAReplacement(t *testing.T) {
	directory, tokens := t.TempDir(), map[string]string{}
	store, err := OpenTokenStore(directory)
	var versions [][]byte
	for index := 0; index < 80 && err == nil; index++ {
		id := fmt.Sprintf("%064d", index%40)
		tokens[id], err = store.issueToken(id, allScopes, false)
		content, readErr := os.ReadFile(filepath.Join(directory, tokenStoreFileName))
		versions, err = append(versions, content), errors.Join(err, readErr)
	}
	if err != nil || store.Close() != nil {
		t.Fatal(err)
	}
	refusedKinds := map[filedamage.Kind]bool{}
	for damage, content := range filedamage.ListCopies(versions[79], versions[70:], 4, 1) {
		count, err := countValidTokens(directory, content, tokens)
		if errors.Is(err, wallet.ErrCorrupt) && strings.Contains(err.Error(), "remove tokens.db and issue new tokens") {
			refusedKinds[damage.Kind] = true
		} else if count != len(tokens) {
			t.Fatalf("%v: %d valid tokens with error %v, expected the %d newest, or a refusal with the way back", damage, count, err, len(tokens))
		}
	}
	if len(refusedKinds) != 7 {
		t.Errorf("refused kinds are %v, expected all 7", refusedKinds)
	}
}

func TestOneOfConcurrentRecoveriesIssuesTheToken(t *testing.T) {
	store, err := OpenTokenStore(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var calls sync.WaitGroup
	tokens := make([]string, 8)
	for index := range tokens {
		calls.Go(func() { tokens[index], _ = store.issueToken("alice", allScopes, true) })
	}
	calls.Wait()
	if isValid, err := store.checkToken("alice", strings.Join(tokens, "")); !isValid {
		t.Errorf("the calls returned %q, and the check error %v; expected one token, which is valid", tokens, err)
	}
}

func TestOlderTokenStoreRevivesNoReplacedToken(t *testing.T) {
	directory := t.TempDir()
	store, err := OpenTokenStore(directory)
	if err != nil {
		t.Fatal(err)
	}
	replaced, aliceErr := store.issueToken("alice", allScopes, false)
	current, bobErr := store.issueToken("bob", allScopes, false)
	older, readErr := os.ReadFile(filepath.Join(directory, tokenStoreFileName))
	_, err = store.issueToken("alice", allScopes, false)
	if err := errors.Join(aliceErr, bobErr, readErr, err, store.Close()); err != nil {
		t.Fatal(err)
	}
	for expected, tokens := range []map[string]string{{"alice": replaced}, {"bob": current}} {
		if count, err := countValidTokens(directory, older, tokens); count != expected || err != nil {
			t.Errorf("%d valid tokens with error %v, expected %d", count, err, expected)
		}
	}
}

func TestHostRestoreCopiesWhatRevokesAReplacedToken(t *testing.T) {
	original, restored := t.TempDir(), t.TempDir()
	store, err := OpenTokenStore(original)
	if err != nil {
		t.Fatal(err)
	}
	replaced, firstErr := store.issueToken("alice", allScopes, false)
	older, readErr := os.ReadFile(filepath.Join(original, tokenStoreFileName))
	current, secondErr := store.issueToken("alice", allScopes, false)
	newer, rereadErr := os.ReadFile(filepath.Join(original, tokenStoreFileName))
	manual, err := os.ReadFile("../../docs/accounts.md")
	if err := errors.Join(firstErr, readErr, secondErr, rereadErr, err, store.Close()); err != nil {
		t.Fatal(err)
	}
	match := regexp.MustCompile("Copy `\\*.token` and `(.*?)`").FindSubmatch(manual)
	if match == nil {
		t.Fatal("accounts.md names no files to copy")
	}
	paths, _ := filepath.Glob(filepath.Join(original, string(match[1])))
	for _, path := range paths {
		if err := os.Rename(path, filepath.Join(restored, filepath.Base(path))); err != nil {
			t.Fatal(err)
		}
	}
	if count, err := countValidTokens(restored, newer, map[string]string{"alice": current}); count != 1 || err != nil {
		t.Errorf("%d current tokens are valid with error %v, expected 1", count, err)
	}
	if count, err := countValidTokens(restored, older, map[string]string{"alice": replaced}); count != 0 || err != nil {
		t.Errorf("%d replaced tokens are valid with error %v, expected 0", count, err)
	}
}

// readVersion1TokenStore returns the store that release v0.2.0 wrote, and its tokens by wallet ID.
func readVersion1TokenStore(t *testing.T) (version1 []byte, tokens map[string]string) {
	const fixtures = "../../wallet/testdata/version2/"
	tokens = map[string]string{}
	version1, readErr := os.ReadFile(fixtures + "host/" + tokenStoreFileName)
	tokenLines, err := os.ReadFile(fixtures + "host-tokens.txt")
	for line := range strings.Lines(string(tokenLines)) {
		tokens[strings.Fields(line)[0]] = strings.Fields(line)[1]
	}
	if err := errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
	return version1, tokens
}

func TestLinkedVersion1TokenStoreIsConvertedInPlace(t *testing.T) {
	version1, tokens := readVersion1TokenStore(t)
	directory, volume := t.TempDir(), t.TempDir()
	path, target := filepath.Join(directory, tokenStoreFileName), filepath.Join(volume, tokenStoreFileName)
	writeErr, linkErr := os.WriteFile(target, nil, 0o600), os.Symlink(target, path)
	original, statErr := os.Lstat(target)
	count, err := countValidTokens(directory, version1, tokens)
	if err := errors.Join(writeErr, linkErr, statErr, err); err != nil || count != 3 {
		t.Fatalf("%d valid tokens with error %v, expected 3", count, err)
	}
	if converted, err := os.Stat(path); err != nil || !os.SameFile(original, converted) {
		t.Errorf("the link leads to another file after the conversion, with error %v; expected its original target", err)
	}
	if files, err := os.ReadDir(volume); err != nil || len(files) != 1 {
		t.Errorf("the target's directory has %v with error %v, expected only the target", files, err)
	}
	database, err := treefile.Open(vfs.OS, target)
	if err != nil || database.Close() != nil {
		t.Errorf("the target opens with error %v, expected the current format", err)
	}
}

func TestVersion1TokenStoreRevivesNoReplacedToken(t *testing.T) {
	directory := t.TempDir()
	version1, tokens := readVersion1TokenStore(t)
	initialCount, countErr := countValidTokens(directory, version1, tokens)
	store, openErr := OpenTokenStore(directory)
	if err := errors.Join(countErr, openErr); err != nil || initialCount != 3 {
		t.Fatalf("%d valid tokens with error %v, expected 3", initialCount, err)
	}
	_, issueErr := store.issueToken("alice", allScopes, false)
	closeErr := store.Close()
	if count, err := countValidTokens(directory, version1, tokens); count != 2 || errors.Join(issueErr, closeErr, err) != nil {
		t.Errorf("%d valid tokens with error %v, expected 2", count, errors.Join(issueErr, closeErr, err))
	}
}

// The commit log never sees the token of the older copy.
func TestVersion1TokenStoreRevivesNoTokenThatWasReplacedBeforeAndAfterTheUpgrade(t *testing.T) {
	directory := t.TempDir()
	version1, tokens := readVersion1TokenStore(t)
	_, countErr := countValidTokens(directory, version1, tokens)
	store, openErr := OpenTokenStore(directory)
	if err := errors.Join(countErr, openErr); err != nil {
		t.Fatal(err)
	}
	unloggedErr := store.update(func(rows rowstore.Rows) error { return rows.Put([]byte("alice"), make([]byte, sha256.Size)) })
	_, issueErr := store.issueToken("alice", allScopes, false)
	closeErr := store.Close()
	count, err := countValidTokens(directory, version1, tokens)
	if err := errors.Join(unloggedErr, issueErr, closeErr, err); count != 2 || err != nil {
		t.Errorf("%d valid tokens with error %v, expected 2", count, err)
	}
}

func TestTokenStoresOfEarlierReleasesKeepTheirTokens(t *testing.T) {
	for _, release := range []string{"v0.3.0", "v0.4.0", "v0.5.0"} {
		fixture, directory := "../../wallet/testdata/release-"+release, t.TempDir()
		copyErr := os.CopyFS(directory, os.DirFS(fixture+"/host"))
		content, readErr := os.ReadFile(filepath.Join(directory, tokenStoreFileName))
		lines, linesErr := os.ReadFile(fixture + "/host-tokens.txt")
		if err := errors.Join(copyErr, readErr, linesErr); err != nil {
			t.Fatal(err)
		}
		fields := strings.Fields(string(lines))
		tokens := map[string]string{fields[0]: fields[1], fields[2]: fields[3]}
		// The second pass puts the earlier release's file back.
		for range 2 {
			if count, err := countValidTokens(directory, content, tokens); count != 2 || err != nil {
				t.Errorf("%s: %d valid tokens with error %v, expected 2", release, count, err)
			}
		}
	}
}
