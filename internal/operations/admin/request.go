package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

var errBodyTimeout = errors.New("request body arrived too slowly")

// writeParameters has the query parameters of the routes that write, by pattern.
var writeParameters = map[string][]string{
	"PUT /v1/channels/{channel}": {"must_exist"},
	restorePattern:               {"on_conflict", "skip_deleted", "replaces_original"},
}

// validateQuery rejects a malformed parameter, which URL.Query would omit, and a write's parameter that is not in knownNames.
func validateQuery(r *http.Request, knownNames []string) error {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("%w: query: %w", registry.ErrInvalidArgument, err)
	}
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return nil
	}
	return rejectUnknownParameters(values, knownNames...)
}

// DiscardBody reads the body of a route without fields, which must be empty or {}.
func DiscardBody(r *http.Request) error {
	_, err := decodeBody[struct{}](r, maxBodySize)
	return err
}

// parseFlag reads a boolean query parameter, which defaults to false.
func parseFlag(r *http.Request, name string) (bool, error) {
	query := r.URL.Query()
	if !query.Has(name) {
		return false, nil
	}
	text := query.Get(name)
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, fmt.Errorf("%w: %s is %.80q, expected true or false", registry.ErrInvalidArgument, name, text)
	}
	return value, nil
}

// decodeBody reads one JSON value and rejects unknown fields. An empty body equals {}.
func decodeBody[T any](r *http.Request, maxSize int64) (body T, err error) {
	if r.ContentLength > maxSize {
		return body, &http.MaxBytesError{Limit: maxSize}
	}
	data, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxSize))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return body, errBodyTimeout
	} else if err != nil {
		return body, err
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil && !errors.Is(err, io.EOF) {
		return body, fmt.Errorf("%w: JSON body: %s", registry.ErrInvalidArgument, describeJSONError(data, err))
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return body, fmt.Errorf("%w: body has data after its JSON value", registry.ErrInvalidArgument)
	}
	if err := rejectFoldedNames(data); err != nil {
		return body, err
	}
	return body, rejectNull(data)
}

// skippedValue decodes any JSON value without storing it.
type skippedValue struct{}

func (*skippedValue) UnmarshalJSON([]byte) error { return nil }

var fieldNamePattern = regexp.MustCompile(`^[a-z0-9_.]+$`)

// rejectFoldedNames checks the fields of a decoded object. encoding/json matches them in any case.
func rejectFoldedNames(data []byte) error {
	var fields map[string]skippedValue
	_ = json.Unmarshal(data, &fields) // Fails only for an empty body.
	for name := range fields {
		if !fieldNamePattern.MatchString(name) {
			return fmt.Errorf("%w: JSON body: unknown field %q; names are in lower case", registry.ErrInvalidArgument, name)
		}
	}
	return nil
}

// rejectNull checks valid JSON. encoding/json would take a null for 0, or for an absent field.
func rejectNull(data []byte) error {
	if !bytes.Contains(data, []byte("null")) {
		return nil // Tokenizing a large backup is slow.
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	for {
		if token, err := decoder.Token(); err != nil {
			return nil //nolint:nilerr // The data has ended.
		} else if token == nil {
			const contextSize = 60
			end := decoder.InputOffset()
			return fmt.Errorf("%w: JSON body has null at the end of %q; send a value or omit the field",
				registry.ErrInvalidArgument, data[max(0, end-contextSize):end])
		}
	}
}

func describeJSONError(data []byte, err error) string {
	getLine := func(offset int64) int { return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n")) }
	if mismatch, found := errors.AsType[*json.UnmarshalTypeError](err); found {
		return fmt.Sprintf("line %d: field %q is a %s, expected %s", getLine(mismatch.Offset), mismatch.Field, mismatch.Value, mismatch.Type.Kind())
	}
	if syntax, found := errors.AsType[*json.SyntaxError](err); found {
		return fmt.Sprintf("line %d: %v", getLine(syntax.Offset), err)
	}
	return err.Error()
}
