package walletstore

import (
	"fmt"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/vfs"
)

// checkNotExternal returns an error if one of names, which a new database would displace, is linked or mounted.
func (c *Config) checkNotExternal(names []string) error {
	for _, name := range names {
		if path := c.getPath(name); c.FS.IsExternal(path) {
			return fmt.Errorf("%s is a symbolic link or a mounted file, and is never replaced; "+
				"use another directory, and link or mount its files afterwards", path)
		}
	}
	return nil
}

// CheckExternalFleetFile returns an error unless the directory's fleet file, which is linked or mounted, has the
// fleet and the successions of fleetFile. Its addresses may differ, since the deployment decides them.
func (c *Config) CheckExternalFleetFile(fleetFile []byte) error {
	path := c.getPath(FleetFileName)
	text, err := vfs.ReadFile(c.FS, path)
	if err != nil {
		return fmt.Errorf("read the linked or mounted fleet file: %w", err)
	}
	expected, err := fleet.Parse(fleetFile)
	if err != nil {
		return err
	}
	// The error quotes nothing of text, since root may have followed another user's link.
	installed, err := fleet.Parse(text)
	if err != nil || installed.ID != expected.ID || installed.CheckDescent(expected) != nil {
		return fmt.Errorf("%w: %s is a symbolic link or a mounted file, and is never replaced; "+
			"expected it to describe fleet %x at sequence %d or later",
			fleet.ErrInvalid, path, expected.ID, expected.GetSequence())
	}
	return nil
}
