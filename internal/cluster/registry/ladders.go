package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// maxLadderCount bounds the steps of the cut line, and the rendition names in metrics.
	maxLadderCount = 64
	// maxLadderWidth and maxLadderHeight are those of H.264's level 5.2.
	maxLadderWidth, maxLadderHeight = 4096, 2304
	// minLadderBitrate rejects a value in kbit/s.
	minLadderBitrate = 10_000
	// ladderUsesPrefix + a ladder's name is written whenever a channel gets that ladder, so that this conflicts with its deletion.
	ladderUsesPrefix = settingsPrefix + "ladder-uses/"
)

// LadderRendition is a video rendition or, with only a name and AudioOnly, the source's audio.
type LadderRendition struct {
	media.Rendition `yaml:",inline"`
	AudioOnly       bool `json:"audio_only,omitempty" yaml:"audio_only"`
}

// Ladder is a list of renditions that channels select by its name.
type Ladder struct {
	Name       string            `json:"name"`
	Renditions []LadderRendition `json:"renditions"` // The video renditions lowest first.
}

func (l Ladder) getName() string { return l.Name }

func (l Ladder) buildNamedLadder() *media.NamedLadder {
	named := &media.NamedLadder{Name: l.Name}
	for _, r := range l.Renditions {
		if r.AudioOnly {
			named.AudioName = r.Name
		} else {
			named.Video = append(named.Video, r.Rendition)
		}
	}
	return named
}

func (l Ladder) validate() error {
	if err := validateLadderName(l.Name); err != nil {
		return err
	}
	for index, r := range l.Renditions {
		if err := r.validate(l.Renditions[:index]); err != nil {
			return fmt.Errorf("%w: renditions[%d]: %w", ErrInvalidArgument, index, err)
		}
	}
	if video := l.buildNamedLadder().Video; len(video) == 0 {
		return fmt.Errorf("%w: renditions has no video rendition, expected 1 to %d", ErrInvalidArgument, media.MaxRenditionCount)
	} else if err := video.Validate(); err != nil {
		return fmt.Errorf("%w: renditions: %w", ErrInvalidArgument, err)
	}
	return nil
}

func validateLadderName(name string) error {
	if name == channel.DefaultLadder {
		return fmt.Errorf("%w: ladder name %q stands for the ladder of the configuration, which the API cannot change", ErrInvalidArgument, name)
	}
	return validateName("ladder", name)
}

func (r LadderRendition) validate(earlier []LadderRendition) error {
	switch {
	case !media.IsRenditionName(r.Name):
		return fmt.Errorf("name is %.64q, expected 1 to 32 lower-case letters, digits, '_' or '-', and neither source nor segments", r.Name)
	case slices.ContainsFunc(earlier, func(other LadderRendition) bool { return other.Name == r.Name }):
		return fmt.Errorf("name %q is repeated", r.Name)
	case r.AudioOnly && slices.ContainsFunc(earlier, func(other LadderRendition) bool { return other.AudioOnly }):
		return errors.New("audio_only is set for a second rendition, expected at most one")
	case r.AudioOnly && r.Rendition != (media.Rendition{Name: r.Name}):
		return errors.New("audio_only copies the source's audio, so width, height, frame_rate and bitrate must be absent")
	case r.AudioOnly:
	case r.Width == 0 && r.Height == 0:
		return errors.New("width and height are missing; set them, or audio_only")
	case r.Height < media.MinDimension || r.Height > maxLadderHeight:
		return fmt.Errorf("height is %d, expected %d to %d", r.Height, media.MinDimension, maxLadderHeight)
	case r.Width < r.Height || r.Width > maxLadderWidth:
		return fmt.Errorf("width is %d, expected %d (the height) to %d; an upright source gets the two swapped", r.Width, r.Height, maxLadderWidth)
	case r.FrameRate < 1 || r.FrameRate > media.MaxFrameRate:
		return fmt.Errorf("frame_rate is %v, expected 1 to %d", r.FrameRate, media.MaxFrameRate)
	case r.Bitrate < minLadderBitrate || r.Bitrate > media.MaxBitrate:
		return fmt.Errorf("bitrate is %d, expected %d to %d bits per second", r.Bitrate, minLadderBitrate, media.MaxBitrate)
	}
	return nil
}

// checkLowestRendition keeps the work that is never shed as small for each channel as with the configured ladder.
func (r *Registry) checkLowestRendition(ladder Ladder) error {
	lowest, limit := ladder.buildNamedLadder().Video[0], r.options.DefaultLadder[0]
	if lowest.GetPixelRate() > limit.GetPixelRate() {
		return fmt.Errorf("%w: renditions: the lowest of ladder %q is %dx%d at %v fps; it is never shed, so it must have no more pixels per second than the default ladder's %dx%d at %v fps",
			ErrInvalidArgument, ladder.Name, lowest.Width, lowest.Height, lowest.FrameRate, limit.Width, limit.Height, limit.FrameRate)
	}
	return nil
}

// checkLadder refuses a channel's ladder that does not exist, and otherwise records its use. An empty name is the default ladder.
func (d *draft) checkLadder(name string) error {
	if name == "" {
		return nil
	} else if d.ladders.getDrafted(d, name) == nil {
		return fmt.Errorf("%w: ladder %q does not exist; create it with PUT /v1/ladders/{name}", ErrInvalidArgument, name)
	}
	d.records[ladderUsesPrefix+name] = true
	return nil
}

// PutLadder creates or replaces a ladder.
func (r *Registry) PutLadder(ctx context.Context, ladder Ladder, precondition Precondition) (stored Versioned[Ladder], isCreated bool, err error) {
	if err := ladder.validate(); err != nil {
		return stored, false, err
	} else if err := cmp.Or(r.checkLowestRendition(ladder), r.checkFormat("ladder")); err != nil {
		return stored, false, err
	}
	type result struct {
		stored    Versioned[Ladder]
		isCreated bool
	}
	written, err := commitWrite(ctx, r, 1, func(d *draft) (written result, err error) {
		// Concurrent creations may exceed the limit by a few.
		if written.isCreated = d.ladders.getDrafted(d, ladder.Name) == nil; written.isCreated && len(d.ladders.listValues()) >= maxLadderCount {
			return written, fmt.Errorf("%w: the cluster has its limit of %d ladders", ErrConflict, maxLadderCount)
		}
		written.stored, err = d.ladders.putValue(d, ladder, precondition, "")
		return written, err
	})
	return written.stored, written.isCreated, err
}

// DeleteLadder deletes a ladder that no channel names. Running broadcasts have their own copies.
func (r *Registry) DeleteLadder(ctx context.Context, name string, precondition Precondition) error {
	if err := validateLadderName(name); err != nil {
		return err
	}
	_, err := commitWrite(ctx, r, 2, func(d *draft) (none struct{}, err error) {
		usesKey := ladderUsesPrefix + name
		d.readRevisions[usesKey] = d.revisions[usesKey]
		if users := d.listLadderUsers(name); len(users) > 0 {
			return none, fmt.Errorf("%w: ladder %q is in use (channel count %d, such as %q); give those channels another first", ErrConflict, name, len(users), slices.Min(users))
		}
		if err = d.ladders.deleteValue(d, name, precondition); err == nil {
			d.records[usesKey] = nil
		}
		return none, err
	})
	return err
}

// listLadderUsers returns the names of the channels with a ladder, after the draft's earlier writes.
func (d *draft) listLadderUsers(ladderName string) (names []string) {
	for record := range d.channels.iterate() {
		if _, isDrafted := d.records[d.channels.prefix+record.Name]; !isDrafted && record.exists() && record.Ladder == ladderName {
			names = append(names, record.Name)
		}
	}
	for _, value := range d.records {
		if record, _ := value.(*channelRecord); record.exists() && record.Ladder == ladderName {
			names = append(names, record.Name)
		}
	}
	return names
}

func (r *Registry) describeDefaultLadder() Ladder {
	ladder := Ladder{Name: channel.DefaultLadder}
	for _, rendition := range r.options.DefaultLadder {
		ladder.Renditions = append(ladder.Renditions, LadderRendition{Rendition: rendition})
	}
	return ladder
}

// ReadLadder returns a ladder's current renditions. The configured one has no version.
func (r *Registry) ReadLadder(ctx context.Context, name string) (Versioned[Ladder], error) {
	if name == channel.DefaultLadder {
		return Versioned[Ladder]{Value: r.describeDefaultLadder()}, nil
	}
	return r.mirror.ladders.readValue(ctx, r, name)
}

// ListLadders returns the configured ladder, and then the current named ones by name.
func (r *Registry) ListLadders(ctx context.Context) ([]Ladder, error) {
	return readCurrent(ctx, r, func() ([]Ladder, error) {
		return append([]Ladder{r.describeDefaultLadder()}, r.mirror.ladders.listValues()...), nil
	})
}

// GetLadder returns a named ladder from memory, or nil for an empty name and an unknown one.
func (r *Registry) GetLadder(name string) *media.NamedLadder {
	if record := r.mirror.ladders.get(name); record != nil {
		return record.Value.buildNamedLadder()
	}
	return nil
}

// GetLadders returns the named ladders from memory.
func (r *Registry) GetLadders() (ladders []*media.NamedLadder) {
	for _, ladder := range r.mirror.ladders.listValues() {
		ladders = append(ladders, ladder.buildNamedLadder())
	}
	return ladders
}

// ListOversizedLadders returns the ladders of a restored backup that PutLadder would refuse for their lowest rendition.
func (r *Registry) ListOversizedLadders(backup Backup) (names []string) {
	for _, ladder := range backup.Ladders {
		if r.checkLowestRendition(ladder) != nil {
			names = append(names, ladder.Name)
		}
	}
	return names
}
