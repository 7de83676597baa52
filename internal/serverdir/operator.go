package serverdir

import (
	"crypto/ed25519"
	"path/filepath"

	"example.com/lodestone/fleet"
)

// Names inside an operator's directory, which is on no server. It also holds that key's Records.
const (
	OperatorKeyFileName    = "operator-key.toml"
	OperatorPublicFileName = "operator-public.toml"
)

// CreateOperatorKey creates directory, if it is missing, with the files of key. Like [Create], it replaces no key.
func CreateOperatorKey(directory string, key ed25519.PrivateKey) error {
	return SaveKeyPair(filepath.Join(directory, OperatorKeyFileName), filepath.Join(directory, OperatorPublicFileName),
		func(path string) error { return fleet.SaveOperatorKey(path, key) },
		func(privatePath, publicPath string) error {
			stored, err := fleet.LoadOperatorKey(privatePath)
			if err != nil {
				return err
			}
			return fleet.SaveOperatorPublicKey(publicPath, fleet.GetPublicKey(stored))
		})
}
