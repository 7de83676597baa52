package mobile

import (
	"strconv"
	"testing"
)

func TestAmountIsNeverTruncated(t *testing.T) {
	for _, amount := range []int64{1<<32 + 1, -(1<<32 + 1)} {
		converted, err := convertAmount("amount", amount)
		if isRefused := err != nil; isRefused != (strconv.IntSize == 32) || !isRefused && int64(converted) != amount {
			t.Errorf("%d becomes %d with error %v in a %d-bit program", amount, converted, err, strconv.IntSize)
		}
	}
}
