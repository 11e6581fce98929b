// Package bucket stores immutable files in S3 or in a directory.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// silenceTimeout ends an upload. It covers several retransmissions on a congested link.
const silenceTimeout = timing.Session

// ErrNotFound means that the bucket answered, and has no such file.
var ErrNotFound = errors.New("file is not in the archive")

// ErrDenied matches a refusal with status 403. S3 also gives that for an absent file, unless the credentials may list the bucket.
var ErrDenied = errors.New("the archive denies access")

// deniedError keeps the server's message.
type deniedError struct{ error }

func (deniedError) Unwrap() error { return ErrDenied }

// Bucket is safe for concurrent use. A key has the form DIRECTORY/.../NAME.
type Bucket interface {
	// Upload returns once the whole file is durable. It times out only without progress. Whatever its result, it does not read content afterward.
	Upload(ctx context.Context, key string, content *io.SectionReader) error
	// Put is Upload for the concatenation of pieces.
	Put(ctx context.Context, key string, pieces ...[]byte) error
	// Open returns the bytes of a file from offset on, and their number.
	Open(ctx context.Context, key string, offset int64) (body io.ReadCloser, size int64, err error)
	// Check returns nil if the file exists.
	Check(ctx context.Context, key string) error
	// ListDirectories returns the names of the directories in directory, or at the top for "". Their order differs between servers.
	ListDirectories(ctx context.Context, directory string) ([]string, error)
	// DeleteDirectory deletes every file whose key starts with directory + "/".
	DeleteDirectory(ctx context.Context, directory string) error
	// KeepsDeletedFiles reports whether the bucket has versioning, and no known rule that expires the former versions.
	KeepsDeletedFiles(ctx context.Context) (bool, error)
	// IsDirectory reports whether an unmount can replace the bucket with an empty one between two calls.
	IsDirectory() bool
}

// Location is a parsed archive URL.
type Location struct {
	// Directory is set for file://. IsShared says that every server has mounted the same filesystem there.
	Directory string
	IsShared  bool

	Bucket, Prefix, Region string
	Endpoint               *url.URL
}

// ParseURL accepts s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME] and file:///DIRECTORY[?shared=true].
// Its errors do not quote text, in which someone may have put a credential.
func ParseURL(text string) (location Location, err error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "s3" && parsed.Scheme != "file" || parsed.Fragment != "" {
		return location, errors.New("expected s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME] or file:///DIRECTORY")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	knownNames := map[string][]string{"s3": {"endpoint", "region"}, "file": {"shared"}}[parsed.Scheme]
	for name := range query {
		if !slices.Contains(knownNames, name) {
			err = errors.ErrUnsupported
		}
	}
	switch {
	case parsed.User != nil:
		return location, errors.New("credentials belong in secrets.archive_credentials_file, not in the URL")
	case err != nil:
		return location, fmt.Errorf("the parameters of %s:// are %q", parsed.Scheme, knownNames)
	case parsed.Scheme == "file" && (parsed.Host != "" || !path.IsAbs(parsed.Path) || query.Has("shared") && query.Get("shared") != "true"):
		return location, errors.New("expected an absolute path, as in file:///srv/archive or file:///srv/archive?shared=true")
	case parsed.Scheme == "file":
		return Location{Directory: parsed.Path, IsShared: query.Has("shared")}, nil
	case s3utils.CheckValidBucketName(parsed.Host) != nil || parsed.Port() != "":
		return location, errors.New("the host of s3:// must be a bucket's name; name the server with ?endpoint=https://HOST:PORT")
	}
	location = Location{Bucket: parsed.Host, Prefix: strings.Trim(path.Clean("/"+parsed.Path), "/"), Region: query.Get("region")}
	location.Endpoint = &url.URL{Scheme: "https", Host: "s3.amazonaws.com"}
	if endpoint := strings.TrimSuffix(query.Get("endpoint"), "/"); query.Has("endpoint") {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Host == "" || endpoint != "https://"+parsed.Host && endpoint != "http://"+parsed.Host {
			return location, errors.New("parameter endpoint must be http(s)://HOST[:PORT]")
		}
		location.Endpoint = parsed
	}
	return location, nil
}

// Options configure the access to S3.
type Options struct {
	// CredentialsFile has the format of ~/.aws/credentials, and may be renewed. If it is empty, the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY apply.
	CredentialsFile string
	DialContext     func(ctx context.Context, network, address string) (net.Conn, error)
}

// Open sends no request, so that a server starts while its archive is unavailable.
func Open(location Location, options Options) (Bucket, error) {
	if location.Directory != "" {
		return openDirectory(location), nil
	}
	return openS3(location, options)
}
