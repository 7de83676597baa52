package fleet

import (
	"crypto/ed25519"
	"os"
)

// keyDocument is the stored form of the seed of a mint key or operator key, or of its public half.
type keyDocument struct {
	header
	Key base64Key `toml:"key"`
}

func saveKey(path, format string, key []byte, mode os.FileMode) error {
	return createFile(path, encodeDocument(keyDocument{newHeader(format), key}), mode)
}

func loadKey(path, format string) ([]byte, error) {
	return loadFile(path, func(text []byte) ([]byte, error) {
		var document keyDocument
		if err := decodeDocument(text, format, &document); err != nil {
			return nil, err
		}
		return document.Key, checkKeySize("key", document.Key)
	})
}

func loadPrivateKey(path, format string) (ed25519.PrivateKey, error) {
	seed, err := loadKey(path, format)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
