package daemon

import (
	"testing"
	"testing/synctest"
)

func TestHungReadGivesThePreviousValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var value timedRead[int]
		resume, readCount := make(chan struct{}), 0
		read := func() *int {
			if readCount++; readCount == 2 {
				<-resume
			}
			return new(readCount)
		}
		for index := range 3 {
			if actual := *value.get(read); actual != 1 {
				t.Errorf("call %d returned %d, expected the result of the first read", index, actual)
			}
		}
		close(resume)
		if synctest.Wait(); *value.get(read) != 3 {
			t.Errorf("%d reads ran, expected a third one after the hung one", readCount)
		}
	})
}
