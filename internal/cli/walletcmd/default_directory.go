package walletcmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// findDefaultDirectory returns the wallet directory of a command that names none, and a warning about it or nil.
func findDefaultDirectory() (directory string, warning, err error) {
	configuration, err := os.UserConfigDir()
	if runtime.GOOS != "windows" {
		return buildWalletPath(configuration), nil, err
	}
	local, localErr := os.UserCacheDir() // On Windows that is %LocalAppData%, which nothing cleans.
	if err := errors.Join(err, localErr); err != nil {
		return "", nil, err
	}
	return selectWindowsDirectory(buildWalletPath(local), buildWalletPath(configuration))
}

func buildWalletPath(base string) string { return filepath.Join(base, "lodestone", "wallet") }

// selectWindowsDirectory returns local, unless only roaming exists. Windows copies a roaming profile to a server and
// between machines, which exposes the seed and can put an older wallet back. It moves nothing, since the profile's
// next download could bring a second copy back.
func selectWindowsDirectory(local, roaming string) (directory string, warning, err error) {
	hasLocal, localErr := hasPath(local)
	hasRoaming, roamingErr := hasPath(roaming)
	switch err := errors.Join(localErr, roamingErr); {
	case err != nil:
		return "", nil, err
	case !hasRoaming:
		return local, nil, nil
	case hasLocal:
		return local, fmt.Errorf("the default wallet is %s, but the roaming profile has %s too; "+
			"open that with --%s if it is another wallet, and delete it if it is a copy", local, roaming, directoryFlag), nil
	default:
		return roaming, fmt.Errorf("the wallet is in the roaming profile, which Windows may copy to other machines; "+
			"while no command runs, move %s to %s", roaming, local), nil
	}
}

func hasPath(path string) (bool, error) {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
