package main

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// The journal compares results by seed, so the digest must stay the same.
func TestSeedsGiveValidAndStableScenarios(t *testing.T) {
	digest := sha256.New()
	for seed := range 1000 {
		text, _ := generateScenario(seed)
		if _, err := scenario.Parse([]byte(text)); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
		digest.Write([]byte(text))
	}
	const expected = "d71d847155d19b88"
	if actual := fmt.Sprintf("%x", digest.Sum(nil)[:8]); actual != expected {
		t.Errorf("digest of seeds 0 to 999 is %s; expected %s", actual, expected)
	}
}
