package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
)

// SelectFreeRanges returns those of ranges, which ascend by ID, that hold neither a coin nor a pending mint in the
// fleet servers. No mint can enter one before it gets a value, so the answer stays true. It needs
// 19 servers and no wallet. The error to expect is [ErrNoQuorum].
func SelectFreeRanges(ctx context.Context, servers *fleet.Fleet, ranges []fleet.ValueRange,
) (free []fleet.ValueRange, err error) {
	w, err := openWatcher(servers)
	if err != nil {
		return nil, err
	}
	isUsed, err := awaitResult(ctx, 0, func(timeout time.Duration, done func([]bool, error)) client.Cancel {
		return w.client.FindUsedRanges(ranges, timeout, done)
	})
	if err == nil && isUsed == nil {
		err = fmt.Errorf("%w: fewer than %d servers have shown which coin IDs are free; try again later",
			ErrNoQuorum, servers.Size().FastQuorum())
	}
	for index := range isUsed {
		if !isUsed[index] {
			free = append(free, ranges[index])
		}
	}
	return free, errors.Join(err, w.close())
}
