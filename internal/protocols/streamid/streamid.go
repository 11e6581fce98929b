// Package streamid reads what a publisher wrote after the host of its RTMP or SRT URL.
//
// Encoders divide that text among their protocol's fields in different ways, and people paste the stream key into any
// of them. So the package does not decide which word is the key. It lists the words, and the caller looks them up.
package streamid

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// maxCandidateCount bounds the lookups, and so the guesses, of one connection.
const maxCandidateCount = 6

var (
	wordPattern   = regexp.MustCompile(`[\w.~-]+`) // The alphabet of stream keys and channel names.
	escapePattern = regexp.MustCompile(`%(?:25)*[[:xdigit:]]{2}`)
	// An option without a value, as OBS's configuration wizard sends it, needs the punctuation of a query.
	optionPattern = regexp.MustCompile(`(?i)(?:^|[^\w.~-])(takeover|bandwidthtest)\s*=\s*([\w.~-]*)|[?&]\s*(takeover|bandwidthtest)\b`)
	originPattern = regexp.MustCompile(`(?i)[a-z]+://[^/?]*`)
)

// ErrPlayback is the error for a caller that asks to receive a stream.
var ErrPlayback = errors.New("stream ID asks for a mode other than m=publish; use HLS for playback")

// Options are the query parameters of a continuous stream.
type Options struct {
	IsTakeover      bool // takeover=true replaces a live publisher.
	IsBandwidthTest bool // bandwidthtest=true has the stream authenticated, read and discarded.
}

// ID is a parsed stream ID.
type ID struct {
	Options
	// Candidates are the words that may be the stream key, or the channel of an encrypted SRT caller, most likely first.
	Candidates []string
}

// Parse reads the fields of one connection, most specific first: SRT's stream ID, or RTMP's stream name, app and tcUrl.
// Each may be a path, a URL or SRT's access control syntax (#!::r=KEY,m=publish), with a query, and percent-encoded.
// The candidates are valid with an error too, which never contains one.
func Parse(fields ...string) (ID, error) {
	var id ID
	var firstErr error
	var resources, parameters []string
	for _, field := range fields {
		field = decodeEscapes(field)
		if err := id.readOptions(field); firstErr == nil {
			firstErr = err
		}
		field = originPattern.ReplaceAllString(optionPattern.ReplaceAllString(field, "&"), "/")
		for _, element := range strings.FieldsFunc(field, func(r rune) bool { return strings.ContainsRune("?&,;", r) }) {
			path, value, hasValue := strings.Cut(element, "=")
			words, name := listWords(path), ""
			if hasValue && len(words) > 0 {
				name, words = words[0], words[1:]
			}
			resources = append(resources, words...)
			switch {
			case name == "r":
				resources = append(resources, listWords(value)...)
			case name != "m" || !strings.Contains(field, "!::"):
				parameters = append(parameters, listWords(value)...)
			case !strings.EqualFold(strings.Trim(value, " \t\r\n\x00\"'"), "publish"):
				firstErr = ErrPlayback
			}
		}
	}
	for _, word := range slices.Concat(resources, parameters) {
		if len(id.Candidates) < maxCandidateCount && !slices.Contains(id.Candidates, word) {
			id.Candidates = append(id.Candidates, word)
		}
	}
	return id, firstErr
}

// ParseOptions reads the raw query of an HTTP request.
func ParseOptions(rawQuery string) (Options, error) {
	var options Options
	err := options.readOptions("?" + decodeEscapes(rawQuery))
	return options, err
}

// readOptions never clears an option, so a bandwidth test that any field asks for stays private.
func (o *Options) readOptions(text string) error {
	for _, match := range optionPattern.FindAllStringSubmatch(text, -1) {
		name := strings.ToLower(match[1] + match[3])
		switch strings.ToLower(match[2]) {
		case "", "true", "1", "yes", "on":
			o.IsTakeover = o.IsTakeover || name == "takeover"
			o.IsBandwidthTest = o.IsBandwidthTest || name == "bandwidthtest"
		case "false", "0", "no", "off":
		default: // The value may be a misplaced stream key.
			return fmt.Errorf("query parameter %s has an invalid value; expected true or false", name)
		}
	}
	return nil
}

// listWords returns the words of a path, last first.
func listWords(path string) []string {
	words := wordPattern.FindAllString(path, -1)
	slices.Reverse(words)
	return words
}

// decodeEscapes undoes any number of percent-encodings, and keeps a percent sign that starts no escape.
func decodeEscapes(text string) string {
	return escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		decoded, _ := url.PathUnescape("%" + escape[len(escape)-2:]) // The pattern has validated it.
		return decoded
	})
}
