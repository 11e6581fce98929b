package config

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveDirectoryOnSeveralHostsMustBeShared(t *testing.T) {
	validate := func(archiveURL, ownHost string, memberHosts ...string) error {
		c := Config{Archive: Archive{URL: archiveURL}, Advertise: Advertise{PeerURL: "https://" + ownHost + ":1"}}
		for _, host := range memberHosts {
			c.Members = append(c.Members, Member{PeerURL: "https://" + host + ":2"})
		}
		v := new(validator)
		c.validateArchive(v)
		return errors.Join(v.errs...)
	}
	require.NoError(t, validate("file:///srv", "127.0.0.2", "127.0.0.1", "localhost"))
	require.NoError(t, validate("file:///srv", "a.example", "A.example"))
	require.ErrorContains(t, validate("file:///srv", "b.example", "a.example"), "shared=true")
	require.NoError(t, validate("file:///srv?shared=true", "b.example", "a.example"))
	require.NoError(t, validate("s3://bucket", "b.example", "a.example"))
	require.ErrorContains(t, validate("/srv", "a.example"), "archive.url")
}
