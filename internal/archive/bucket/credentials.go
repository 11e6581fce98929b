package bucket

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// credentialsLifetime is how long credentials are used before their source is read again.
const credentialsLifetime = timing.Failover

// credentialsProvider follows the renewals of a source. While that is unreadable or half written, it keeps the last credentials.
type credentialsProvider struct {
	credentials.Expiry
	source *credentials.Credentials

	mutex sync.Mutex
	// previous may have signed a request that is still in progress.
	current, previous credentials.Value
}

func newCredentialsProvider(fileName string) (*credentialsProvider, error) {
	p := &credentialsProvider{source: credentials.NewEnvAWS()}
	if fileName != "" {
		p.source = credentials.NewFileAWSCredentials(fileName, "default")
	}
	return p, p.readSource()
}

func (p *credentialsProvider) readSource() error {
	keys, err := p.source.GetWithContext(nil)
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return err
	} else if err != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "" { // A syntax error would quote the file.
		return errors.New("s3:// needs secrets.archive_credentials_file with aws_access_key_id and aws_secret_access_key under [default], " +
			"or else the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if keys != p.current {
		p.current, p.previous = keys, p.current
	}
	return nil
}

// Retrieve implements credentials.Provider.
func (p *credentialsProvider) Retrieve() (credentials.Value, error) {
	_ = p.readSource() // Once the last credentials expire, the status has the bucket's refusal.
	p.SetExpiration(time.Now().Add(credentialsLifetime), 0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current, nil
}

// RetrieveWithCredContext implements credentials.Provider.
func (p *credentialsProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

// redactText removes the credentials, which some servers quote in a refusal.
func (p *credentialsProvider) redactText(text string) string {
	const mask = "[credential]"
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var pairs []string
	for _, keys := range []credentials.Value{p.current, p.previous} {
		pairs = slices.Concat(pairs, []string{cmp.Or(keys.SecretAccessKey, mask), mask, cmp.Or(keys.AccessKeyID, mask), mask, cmp.Or(keys.SessionToken, mask), mask})
	}
	return strings.NewReplacer(pairs...).Replace(text)
}
