package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	maxDuration    = Duration(24 * time.Hour)
	maxLifetime    = 365 * maxDuration
	maxMemberCount = 2_000_000 // Channels and workers of one plan, replacements included.
	maxViewerCount = 100_000_000
)

// The limit on the length leaves room for a member's index in a channel or worker name.
var groupNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,31}$`)

var sourceFormats = map[string]media.Format{
	"1080p60": {Width: 1920, Height: 1080, FrameRate: 60},
	"720p60":  {Width: 1280, Height: 720, FrameRate: 60},
	"720p30":  {Width: 1280, Height: 720, FrameRate: 30},
}

type targetKind string

const (
	kindWorkers  targetKind = "workers"
	kindChannels targetKind = "channels"
	kindViewers  targetKind = "viewers"
	kindServer   targetKind = "a server"
)

var supportedActions = map[targetKind][]Action{
	kindWorkers:  {ActionAdd, ActionKill, ActionPause, ActionSlow},
	kindChannels: {ActionAdd, ActionKill, ActionPause, ActionRestart},
	kindViewers:  {ActionAdd},
	kindServer:   {ActionKill, ActionPause, ActionRestart, ActionWipe, ActionPartition},
}

// validator collects every error of a scenario, so that one run reports them all.
type validator struct {
	prefix  string // Path of the section that is being checked.
	targets map[string]targetKind
	errs    []error
}

func (v *validator) require(isValid bool, format string, arguments ...any) {
	if !isValid {
		v.errs = append(v.errs, errors.New(v.prefix+fmt.Sprintf(format, arguments...)))
	}
}

func requireBetween[T Duration | Integer | float64](v *validator, key string, value, low, high T) {
	v.require(value >= low && value <= high, "%s is %v; expected %v to %v", key, value, low, high)
}

func requireOneOf[T ~string](v *validator, key string, value T, allowed ...T) {
	v.require(slices.Contains(allowed, value), "%s is %q; expected one of %v", key, value, allowed)
}

func (v *validator) requireRange(key string, r Range, high float64) {
	const low = 0.001
	v.require(low <= r.Min && r.Min <= r.Max && r.Max <= high, "%s is [%v, %v]; expected %v <= min <= max <= %v", key, r.Min, r.Max, low, high)
}

// Validate checks every value, and that each event's action applies to its target.
func (s *Scenario) Validate() error {
	v := &validator{targets: map[string]targetKind{
		TargetWorkers: kindWorkers, TargetChannels: kindChannels, TargetViewers: kindViewers,
	}}
	for _, target := range serverTargets {
		v.targets[target] = kindServer
	}
	v.require(s.Duration >= Duration(time.Second) && s.Duration <= maxDuration, "duration is required, from 1s to %v; got %v", maxDuration, s.Duration)
	v.require(s.Load >= 0.001 && s.Load <= 1000, "load is required, from 0.001 to 1000; got %v", s.Load)
	requireBetween(v, "decode_cost", s.DecodeCost, 0, 10)
	v.require(len(s.Channels) > 0, "channels is empty; expected at least one group")
	v.require(len(s.Workers) > 0, "workers is empty; expected at least one pool")
	for index, group := range s.Channels {
		v.prefix = fmt.Sprintf("channels[%d].", index)
		v.checkGroup(group.Group, kindChannels)
		_, isKnown := sourceFormats[group.Source]
		v.require(isKnown, "source is %q; expected 1080p60, 720p60 or 720p30", group.Source)
		v.requireRange("bitrate_mbps", group.BitrateMbps, 64)
		requireOneOf(v, "phase", group.Phase, phaseUniform, phaseAligned)
		requireOneOf(v, "latency_mode", cmp.Or(group.LatencyMode, latencyStandard), latencyStandard, latencyLow)
		requireBetween(v, "jitter", group.Jitter, 0, maxDuration)
		requireBetween(v, "keyframe_interval", group.KeyframeInterval, 0, Duration(media.TargetDuration))
	}
	for index, pool := range s.Workers {
		v.prefix = fmt.Sprintf("workers[%d].", index)
		v.checkGroup(pool.Group, kindWorkers)
		requireBetween(v, "slots", pool.Slots, 1, 256)
		v.requireRange("speed", pool.Speed, 1000)
		v.requireRange("link_mbps", pool.LinkMbps, 1e6)
		requireBetween(v, "round_trip", pool.RoundTrip, 0, Duration(time.Minute))
		requireBetween(v, "notice", pool.Notice, 0, maxDuration)
		if pool.WrongFrom != nil {
			requireBetween(v, "wrong_from", *pool.WrongFrom, 0, maxDuration)
		}
	}
	v.prefix = "viewers."
	requireBetween(v, "count", s.Viewers.Count, 0, maxViewerCount)
	requireBetween(v, "zipf", s.Viewers.Zipf, 0, 10)
	requireBetween(v, "capped_share", s.Viewers.CappedShare, 0, 1)
	requireBetween(v, "start", s.Viewers.Start, 0, maxDuration)
	v.requireRange("link_mbps", s.Viewers.LinkMbps, 1e6)
	for index, event := range s.Events {
		v.prefix = fmt.Sprintf("events[%d].", index)
		v.checkEventTimes(event, s.Duration)
		v.checkEventAction(event)
	}
	return errors.Join(v.errs...)
}

func (v *validator) checkGroup(group Group, kind targetKind) {
	v.require(groupNamePattern.MatchString(group.Name), "name is %q; expected 1 to 32 letters, digits, '_', '.' or '-', not starting with '.' or '-'", group.Name)
	v.require(v.targets[group.Name] == "", "name %q is reserved or already used", group.Name)
	v.targets[group.Name] = kind
	requireBetween(v, "count", group.Count, 1, maxMemberCount)
	requireOneOf(v, "exit", group.Exit, ExitSilent, ExitReset, ExitNotice)
	if group.Lifetime != nil {
		requireBetween(v, "lifetime", *group.Lifetime, Duration(time.Millisecond), maxLifetime)
	}
}

func (v *validator) checkEventTimes(event Event, runDuration Duration) {
	v.require(event.At != nil, "at is required")
	if event.At != nil {
		requireBetween(v, "at", *event.At, 0, runDuration)
	}
	if event.Duration != nil {
		requireBetween(v, "duration", *event.Duration, 0, maxDuration)
	}
	requireBetween(v, "ramp", event.Ramp, 0, maxDuration)
	requireBetween(v, "period", event.Period, 0, maxDuration)
	requireBetween(v, "repeat_count", event.RepeatCount, 1, 10_000)
	v.require(event.RepeatCount <= 1 || event.Period > 0, "period is required with repeat_count %d", event.RepeatCount)
}

func (v *validator) checkEventAction(event Event) {
	action, kind := event.Action, v.targets[event.Target]
	if kind == "" {
		v.require(false, "target is %q; expected the name of a group or pool, workers, channels, viewers, or one of %v", event.Target, serverTargets)
		return
	}
	v.require(slices.Contains(supportedActions[kind], action), "action %q does not apply to %s; expected one of %v", action, kind, supportedActions[kind])
	requireBetween(v, "fraction", event.Fraction, 0, 1000)
	needsDuration := action == ActionPause || action == ActionRestart || action == ActionPartition
	v.require(event.Duration != nil || !needsDuration, "duration is required for action %s", action)
	v.require(event.Factor != nil || action != ActionSlow, "factor is required for action slow")
	if event.Factor != nil {
		v.require(action == ActionSlow, "factor does not apply to action %q", action)
		requireBetween(v, "factor", *event.Factor, 0.001, 1000)
	}
	if event.Exit != "" {
		requireOneOf(v, "exit", event.Exit, ExitSilent, ExitReset, ExitNotice)
		endsMembers := (kind == kindWorkers || kind == kindChannels) && action != ActionPause && action != ActionSlow
		v.require(endsMembers, "exit does not apply to action %q on %s", action, kind)
	}
	v.require(kind != kindServer || (event.Fraction == 1 && event.Ramp == 0), "target %s is one server, so fraction and ramp do not apply", event.Target)
}
