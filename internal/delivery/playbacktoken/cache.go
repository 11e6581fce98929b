package playbacktoken

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"
	"unique"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// generationTime is the least time for which an unused entry stays. A viewer repeats its token every few seconds.
	generationTime = timing.Housekeeping
	// bytesPerEntry covers an entry in both generations, in maps that have just grown.
	bytesPerEntry = 200
)

// admissionKey is a digest of a token and of everything about a channel that its claims are compared with.
type admissionKey [16]byte

func computeAdmissionKey(text string, target *channel.Channel) admissionKey {
	input := binary.BigEndian.AppendUint64(make([]byte, 0, 2*maxTokenLength), uint64(target.ID))
	input = append(append(input, target.Name...), ' ')
	for _, id := range target.FormerIDs {
		input = append(append(input, id...), ',')
	}
	digest := sha256.Sum256(append(append(input, ' '), text...))
	return admissionKey(digest[:len(admissionKey{})])
}

// admission has what can change about a token that has admitted its holder to a channel. The times are Unix seconds.
type admission struct {
	keyID             unique.Handle[string]
	notBefore, expiry int64
}

// admissionCache saves the check of a signature, which costs more than the rest of a request. Its size follows the
// tokens in use. A full cache keeps its entries, since viewers that take turns would evict each other from any other.
type admissionCache struct {
	maxCount int

	mutex             sync.Mutex
	current, previous map[admissionKey]admission
	startTime         time.Time // Of current.
}

func (c *admissionCache) get(key admissionKey) (value admission, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.startTime) >= generationTime {
		c.current, c.previous, c.startTime = map[admissionKey]admission{}, c.current, time.Now()
	}
	if value, isCached = c.current[key]; !isCached {
		if value, isCached = c.previous[key]; isCached {
			delete(c.previous, key)
			c.current[key] = value
		}
	}
	return value, isCached
}

// add follows a call of get.
func (c *admissionCache) add(key admissionKey, value admission) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.current)+len(c.previous) < c.maxCount {
		c.current[key] = value
	}
}
