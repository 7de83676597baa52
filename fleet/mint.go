package fleet

import "crypto/ed25519"

// GenerateMintKey returns a new random mint key.
func GenerateMintKey() ed25519.PrivateKey { return generateSigningKey() }

// SaveMintKey writes key to a new file at path with mode 0600. It never replaces a file.
func SaveMintKey(path string, key ed25519.PrivateKey) error {
	return saveKey(path, formatMintKey, key.Seed(), privateFileMode)
}

// LoadMintKey reads a file that [SaveMintKey] wrote.
func LoadMintKey(path string) (ed25519.PrivateKey, error) { return loadPrivateKey(path, formatMintKey) }

// SaveMintPublicKey writes key to a new file at path, for the party that assembles the fleet.
func SaveMintPublicKey(path string, key ed25519.PublicKey) error {
	return saveKey(path, formatMintPublicKey, key, publicFileMode)
}

// LoadMintPublicKey reads a file that [SaveMintPublicKey] wrote.
func LoadMintPublicKey(path string) (ed25519.PublicKey, error) {
	return loadKey(path, formatMintPublicKey)
}
