package recording

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// MaxPageLength is an hour of segments. A page is written again, under a new key, until it has this many entries.
	MaxPageLength = 900
	// MinVersion is the format version that recordings need.
	MinVersion = 4
	// HistoryVersion is the format version from which the log has a channel's history, its bans and their evidence.
	HistoryVersion = 5
)

// ID names a recording, a clip or the evidence of a ban, also after a restore into another cluster. It is never 0.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText accepts one spelling only, so that caches hold a playlist once.
func (id *ID) UnmarshalText(text []byte) error {
	value, _ := strconv.ParseUint(string(text), 16, 64) // The comparison below detects an error.
	if *id = ID(value); value == 0 || id.String() != string(text) {
		return fmt.Errorf("ID is %.40q, expected 16 hex digits", text)
	}
	return nil
}

// Page is a stored part of an index.
type Page struct {
	// Variants covers the entries of this page and of all earlier ones.
	Variants []timeline.Variant
	Entries  []Entry
}

// CodeFields implements wire.Message.
func (p *Page) CodeFields(c *wire.Codec) {
	codeVariants(c, &p.Variants)
	var previousTracks []Track
	wire.Slice(c, &p.Entries, func(entry *Entry, c *wire.Codec) {
		entry.codeFields(c, previousTracks)
		previousTracks = entry.Tracks
	})
}

// BuildRef returns the reference of the page, whose encoding has checksum.
func (p *Page) BuildRef(checksum uint64) PageRef {
	ref := PageRef{Count: len(p.Entries), Checksum: checksum}
	for _, entry := range p.Entries {
		if ref.Duration += entry.Duration; entry.IsLost() {
			ref.LostDuration += entry.Duration
		}
	}
	return ref
}

// PageRef names a page by its content.
type PageRef struct {
	Count        int           `json:"count"`
	Duration     time.Duration `json:"duration_ns"`
	LostDuration time.Duration `json:"lost_duration_ns,omitempty"`
	// Checksum is 0 for a run of lost segments, which has no stored page.
	Checksum uint64 `json:"checksum,string"`
}

// CodeFields implements wire.Message.
func (r *PageRef) CodeFields(c *wire.Codec) {
	wire.Int(c, &r.Count)
	wire.Int(c, &r.Duration)
	wire.Int(c, &r.LostDuration)
	wire.Fixed(c, &r.Checksum)
}

// SumPages returns the totals of consecutive pages.
func SumPages(pages []PageRef) (sum PageRef) {
	for _, page := range pages {
		sum.Count, sum.Duration, sum.LostDuration = sum.Count+page.Count, sum.Duration+page.Duration, sum.LostDuration+page.LostDuration
	}
	return sum
}

func codeVariants(c *wire.Codec, variants *[]timeline.Variant) {
	wire.Slice(c, variants, func(v *timeline.Variant, c *wire.Codec) {
		wire.Bytes(c, &v.Name)
		wire.Bytes(c, &v.Label)
		v.Format.CodeFields(c)
		wire.Int(c, &v.Bandwidth)
		wire.Int(c, &v.AverageBandwidth)
	})
}

// listVariants returns those of the newest segment, with the audio-only one.
func listVariants(c *timeline.Channel) []timeline.Variant {
	variants, _ := c.ListVariants(timeline.ViewFilled)
	if audio, exists := c.DescribeAudio(); exists {
		variants = append(variants, audio)
	}
	return variants
}

// mergeVariants returns the variants of a recording whose source may have changed its format: each at its
// highest bandwidth, highest first. It modifies neither argument.
func mergeVariants(known, current []timeline.Variant) []timeline.Variant {
	merged := slices.Concat(known, current)
	slices.SortStableFunc(merged, func(a, b timeline.Variant) int { return b.Bandwidth - a.Bandwidth })
	var unique []timeline.Variant
	for _, variant := range merged {
		if !slices.ContainsFunc(unique, func(v timeline.Variant) bool { return v.Name == variant.Name }) {
			unique = append(unique, variant)
		}
	}
	return unique
}
