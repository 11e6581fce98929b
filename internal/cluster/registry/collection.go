package registry

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// namedValue is a value of a collection. Its JSON is the same in the store and in a backup.
type namedValue interface {
	getName() string
	// validate returns an error that wraps ErrInvalidArgument.
	validate() error
}

// Versioned is a value at one version.
type Versioned[Value any] struct {
	Value   Value
	Version Version
}

type collectionRecord[Value any] struct {
	Value Value `json:"value"`
	versionStamp
}

// collection is a table of named values with conditional writes, backup and restore. It needs featureFormatVersion.
type collection[Value namedValue] struct {
	table[collectionRecord[Value]]
	kind string // Names a value in errors, such as "ladder".
}

func (c *collection[Value]) describeValue(name string) string {
	return fmt.Sprintf("%s %.80q", c.kind, name)
}

// listValues returns the mirrored values, sorted by name.
func (c *collection[Value]) listValues() []Value {
	values := []Value{}
	for record := range c.iterate() {
		values = append(values, record.Value)
	}
	slices.SortFunc(values, func(a, b Value) int { return strings.Compare(a.getName(), b.getName()) })
	return values
}

// readValue returns the current value, or ErrNotFound.
func (c *collection[Value]) readValue(ctx context.Context, r *Registry, name string) (Versioned[Value], error) {
	return readCurrent(ctx, r, func() (Versioned[Value], error) {
		record := c.get(name)
		if record == nil {
			return Versioned[Value]{}, fmt.Errorf("%s %w", c.describeValue(name), ErrNotFound)
		}
		return Versioned[Value]{record.Value, record.Version}, nil
	})
}

// putValue drafts the creation or replacement of a valid value. guardedAction is as in Precondition.check.
func (c *collection[Value]) putValue(d *draft, value Value, precondition Precondition, guardedAction string) (Versioned[Value], error) {
	var stamp versionStamp
	previous := c.getDrafted(d, value.getName())
	if previous != nil {
		if stamp = previous.versionStamp; precondition.isRetryOf(stamp) && reflect.DeepEqual(previous.Value, value) {
			return Versioned[Value]{value, stamp.Version}, nil
		}
	}
	if err := precondition.check(c.describeValue(value.getName()), stamp.Version, previous != nil, guardedAction); err != nil {
		return Versioned[Value]{}, err
	}
	stamp = d.createStamp(stamp, precondition.RequestID)
	c.putDrafted(d, value.getName(), collectionRecord[Value]{value, stamp})
	return Versioned[Value]{value, stamp.Version}, nil
}

// deleteValue drafts a deletion, which leaves no tombstone.
func (c *collection[Value]) deleteValue(d *draft, name string, precondition Precondition) error {
	previous := c.getDrafted(d, name)
	if previous == nil {
		return fmt.Errorf("%s %w", c.describeValue(name), ErrNotFound)
	}
	if err := precondition.check(c.describeValue(name), previous.Version, true, ""); err != nil {
		return err
	}
	c.deleteDrafted(d, name)
	return nil
}

// planRestore validates the values under a backup's field, and returns the steps that restore them.
func (c *collection[Value]) planRestore(r *Registry, field string, values []Value) (steps []func(*restoration), _ error) {
	seen := map[string]bool{}
	for index, value := range values {
		name := value.getName()
		if err := value.validate(); err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", field, index, err)
		} else if seen[name] {
			return nil, fmt.Errorf("%w: %s is repeated", ErrInvalidArgument, c.describeValue(name))
		} else if err := r.checkFormat(field); err != nil {
			return nil, err
		}
		seen[name] = true
		steps = append(steps, func(s *restoration) {
			existing := c.getDrafted(s.draft, name)
			if s.decideWrite(c.kind+" "+name, existing != nil, existing != nil && reflect.DeepEqual(existing.Value, value)) {
				_, _ = c.putValue(s.draft, value, Precondition{}, "") // Only a precondition can fail.
			}
		})
	}
	return steps, nil
}
