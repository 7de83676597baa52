package audit

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestUnansweredInspectionReleasesItsSlotOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := inspector{slots: semaphore.NewWeighted(1)}
		releaseLate := i.acquireSlot()
		if i.acquireSlot() != nil {
			t.Fatal("two requests have the only slot")
		}
		time.Sleep(maxSlotTime + time.Millisecond)
		if i.acquireSlot() == nil {
			t.Fatalf("an unanswered request holds its slot after %v", maxSlotTime)
		}
		releaseLate()
		if i.acquireSlot() != nil {
			t.Error("a late reply has released the slot of another request")
		}
	})
}
