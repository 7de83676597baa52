//go:build unix

package fileowner

import (
	"cmp"
	"fmt"
	"io/fs"
	"os/user"
	"strconv"
	"syscall"

	"example.com/lodestone/internal/coredump"
)

func getOwner(info fs.FileInfo) Owner {
	status, _ := info.Sys().(*syscall.Stat_t)
	if status.Uid == 0 {
		return Owner{}
	}
	return Owner{int(status.Uid), int(status.Gid)}
}

// Assume makes this process run as o from now on, with the groups of o's account if it has one.
func (o Owner) Assume() error {
	if o.isCurrentUser() {
		return nil
	}
	var groupIDs []int
	if account, err := user.LookupId(strconv.Itoa(o.UserID)); err == nil {
		o.GroupID, _ = strconv.Atoi(account.Gid) // IDs are decimal on Unix.
		groups, _ := account.GroupIds()          // Without its other groups, the process only has fewer permissions.
		for _, group := range groups {
			groupID, _ := strconv.Atoi(group)
			groupIDs = append(groupIDs, groupID)
		}
	}
	if err := cmp.Or(syscall.Setgroups(groupIDs), syscall.Setgid(o.GroupID), syscall.Setuid(o.UserID)); err != nil {
		return fmt.Errorf("change to user %d, who owns the directory: %w", o.UserID, err)
	}
	coredump.Disable() // Linux has reset the dumpable flag to fs.suid_dumpable.
	return nil
}
