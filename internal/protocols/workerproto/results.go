package workerproto

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Manifest describes the body of a request to ResultPath: the results of one bundle, lowest rendition first.
type Manifest struct {
	// EncodeTime repeats Attempt.EncodeTime, because the request may overtake the heartbeat.
	EncodeTime time.Duration
	Results    []Digest
}

// Digest is the size and the XXH3-64 of one result.
type Digest struct {
	Size     int
	Checksum uint64
}

// SetHeaders adds the manifest to a request.
func (m *Manifest) SetHeaders(header http.Header) {
	var digests []string
	for _, digest := range m.Results {
		digests = append(digests, fmt.Sprintf("%d:%x", digest.Size, digest.Checksum))
	}
	header.Set(ResultsHeader, strings.Join(digests, ","))
	header.Set(EncodeTimeHeader, m.EncodeTime.String())
}

// ParseManifest reads the manifest of a request that must carry resultCount results.
func ParseManifest(header http.Header, resultCount int) (m Manifest, err error) {
	if m.EncodeTime, err = time.ParseDuration(header.Get(EncodeTimeHeader)); err != nil {
		return m, fmt.Errorf("header %s is %.40q, expected a duration", EncodeTimeHeader, header.Get(EncodeTimeHeader))
	}
	digests := strings.Split(header.Get(ResultsHeader), ",")
	for _, text := range digests {
		sizeText, checksumText, _ := strings.Cut(text, ":")
		size, sizeErr := strconv.ParseUint(sizeText, 10, 31)
		checksum, checksumErr := strconv.ParseUint(checksumText, 16, 64)
		if sizeErr != nil || checksumErr != nil || len(digests) != resultCount {
			return m, fmt.Errorf("header %s is %.200q, expected %d of SIZE:HEXADECIMAL_CHECKSUM", ResultsHeader, header.Get(ResultsHeader), resultCount)
		}
		m.Results = append(m.Results, Digest{Size: int(size), Checksum: checksum})
	}
	return m, nil
}

// Receipt is the body of the response 200 from ResultPath. It has one outcome per result.
type Receipt struct {
	Outcomes []Outcome `json:"outcomes"`
}

// Outcome says what became of one result.
type Outcome struct {
	// Status is 201 if the job's result is committed, 202 if its slice waits for the others, and 410 if the job is closed.
	Status int `json:"status"`
	// IsRepeat is set with 201 if an earlier upload of this worker had committed the same bytes.
	IsRepeat bool `json:"repeat,omitempty"`
	// Checksum is that of the committed object, which may have been joined from several workers' slices.
	Checksum uint64 `json:"checksum,omitempty,string"`
}
