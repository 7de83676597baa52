package capacity

import (
	"errors"
	"slices"
	"testing"
)

func TestSendsAreRefusedBeforeTransfers(t *testing.T) {
	var l Limiter
	for _, step := range []struct {
		cost     int
		limit    Limit
		expected error
	}{
		{int(SendLimit), SendLimit, nil}, {1, SendLimit, ErrBusy},
		{int(TransferLimit - SendLimit), TransferLimit, nil}, {1, TransferLimit, ErrBusy},
	} {
		if err := l.Reserve(step.cost, step.limit); !errors.Is(err, step.expected) {
			t.Fatalf("Admit(%d, %d) = %v, expected %v", step.cost, step.limit, err, step.expected)
		}
	}
	l.Complete(1)
	if err := l.Reserve(1, TransferLimit); err != nil {
		t.Errorf("Admit after Complete = %v, expected nil", err)
	}
}

func TestHostedTransfersAreAdmittedWhileSendsAreRefused(t *testing.T) {
	const walletCount, paymentsPerWallet = 20, 36
	var l Limiter
	cost := ComputeCost(50)
	for index := range walletCount * paymentsPerWallet {
		walletCost := index / walletCount * cost
		if err := l.Reserve(cost, l.ComputeTransferLimit(true, walletCost, cost)); err != nil {
			t.Fatalf("transfer %d of a wallet with the cost %d fails with %v, expected nil", index, walletCost, err)
		}
	}
	if err := l.Reserve(1, SendLimit); !errors.Is(err, ErrBusy) {
		t.Errorf("a send fails with %v, expected ErrBusy", err)
	}
}

func TestSlotsPassToWaitersInOrder(t *testing.T) {
	var l Limiter
	var order []int
	for index := range 3 {
		if isAcquired := l.AcquireSlot(1, func() { order = append(order, index) }); isAcquired != (index == 0) {
			t.Fatalf("AcquireSlot number %d = %t, expected true only for number 0", index, isAcquired)
		}
	}
	for range 3 {
		l.ReleaseSlot()
	}
	if isFree := l.AcquireSlot(1, nil); !isFree || !slices.Equal(order, []int{1, 2}) {
		t.Errorf("the order is %v and isFree = %t, expected [1 2] and true", order, isFree)
	}
}
