package verification

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// The verdicts equal those on a right worker that another pool falsely accuses. See journal/bugs/only-worker-of-a-pool-stays.md.
func TestOnlyWorkerOfAPoolIsRemovedAlthoughItDeniesItsFault(t *testing.T) {
	knownbug.ExpectFailure(t, "wrong worker 1 is not removed", func(t *testing.T) {
		p := newPool(0)
		suspect := p.addPool("ci", 1)[0]
		p.addPool("default", 3)
		p.isWrong[suspect] = true
		p.runFor(5 * time.Minute)
		require.Contains(t, p.removedAt, suspect, "wrong worker %d is not removed", suspect)
	})
}

// A worker chooses its name, and each name has a vote within its pool. See journal/votes-by-pool.md.
func TestManyNamesOfOneTokenRemoveNoRightWorkerOfTheirPool(t *testing.T) {
	knownbug.ExpectFailure(t, `right worker \d+ is removed`, func(t *testing.T) {
		p := newPool(0)
		right := p.addPool("ci", 5)
		for _, id := range p.addPool("ci", 40) {
			p.isWrong[id] = true
		}
		p.runFor(5 * time.Minute)
		for _, id := range right {
			require.NotContains(t, p.removedAt, id, "right worker %d is removed", id)
		}
	})
}

// A check covers about one result in twelve. See journal/bugs/sampling-misses-wrong-pictures.md.
func TestEveryWrongResultIsChecked(t *testing.T) {
	knownbug.ExpectFailure(t, `\d+ wrong results are published without a check`, func(t *testing.T) {
		const suspect = WorkerID(1)
		p := newPool(12)
		p.runFor(time.Minute)
		p.isWrong[suspect], p.checkTimes[suspect] = true, nil
		uncheckedCount := 0
		for end := p.now + time.Minute; p.now < end; p.now += 2 * time.Second {
			if p.publishResult(suspect); len(p.checkTimes[suspect]) > 0 {
				break
			}
			uncheckedCount++
		}
		require.Contains(t, p.removedAt, suspect)
		require.Zero(t, uncheckedCount, "%d wrong results are published without a check", uncheckedCount)
	})
}
