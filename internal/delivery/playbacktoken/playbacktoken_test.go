package playbacktoken

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/binary"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

var finals = channel.Channel{ID: 7, Name: "finals"}

type keySet struct {
	keys        map[string]*ecdsa.PublicKey
	err         error
	clockOffset time.Duration
}

func (k *keySet) GetTime() time.Time { return time.Now().Add(k.clockOffset) }

func (k *keySet) FindSigningKey(_ context.Context, id string) (*ecdsa.PublicKey, error) {
	return k.keys[id], k.err
}

func generateKey(t testing.TB) (*ecdsa.PrivateKey, *keySet) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key, &keySet{keys: map[string]*ecdsa.PublicKey{"key": &key.PublicKey}}
}

func TestTokensOfASite(t *testing.T) {
	key, keys := generateKey(t)
	otherKey, _ := generateKey(t)
	verifier := NewVerifier(keys, 1<<20)
	signToken := func(method jwt.SigningMethod, keyID string, key any, changes jwt.MapClaims) string {
		claims := jwt.MapClaims{"sub": "finals", "exp": time.Now().Add(time.Hour).Unix(), "viewer": "any other claim"}
		maps.Copy(claims, changes)
		maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = keyID
		text, err := token.SignedString(key)
		require.NoError(t, err)
		return text
	}
	signClaims := func(changes jwt.MapClaims) string { return signToken(jwt.SigningMethodES256, "key", key, changes) }
	_, err := verifier.Verify(t.Context(), signClaims(nil), finals)
	require.NoError(t, err)
	_, err = verifier.Verify(t.Context(), signClaims(jwt.MapClaims{"aud": []string{"chat", "sparecast"}}), finals)
	require.NoError(t, err)
	extended := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"sub": "finals", "exp": time.Now().Add(time.Hour).Unix()})
	extended.Header["kid"], extended.Header["crit"], extended.Header["once"] = "key", []string{"once"}, true
	extendedText, err := extended.SignedString(key)
	require.NoError(t, err)
	for expectedError, token := range map[string]string{
		"header crit":           extendedText,
		`aud is "chat"`:         signClaims(jwt.MapClaims{"aud": "chat"}),
		"has no t~TOKEN/":       "",
		"malformed":             "a.b.c",
		"expected at most 1024": strings.Repeat("a", 1025),
		"exp claim is required": signClaims(jwt.MapClaims{"exp": nil}),
		"expired":               signClaims(jwt.MapClaims{"exp": 1}),
		"not valid yet":         signClaims(jwt.MapClaims{"nbf": time.Now().Add(time.Hour).Unix()}),
		`sub is ""`:             signClaims(jwt.MapClaims{"sub": nil}),
		`sub is "Finals"`:       signClaims(jwt.MapClaims{"sub": "Finals"}),
		"claim channel_id":      signClaims(jwt.MapClaims{"channel_id": channel.ID(8).String()}),
		`kid is "other"`:        signToken(jwt.SigningMethodES256, "other", key, nil),
		"verification error":    signToken(jwt.SigningMethodES256, "key", otherKey, nil),
		"HS256 is invalid":      signToken(jwt.SigningMethodHS256, "key", []byte("key"), nil),
		"none is invalid":       signToken(jwt.SigningMethodNone, "key", jwt.UnsafeAllowNoneSignatureType, nil),
	} {
		for range 2 { // The second call may use the cache.
			_, err := verifier.Verify(t.Context(), token, finals)
			require.ErrorIs(t, err, ErrRefused)
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func TestTokenFromBeforeADeletionAdmitsToNoLaterChannel(t *testing.T) {
	key, keys := generateKey(t)
	deletedAt := time.Now().Unix() - 10
	later := finals
	later.ID, later.FormerIDs, later.PredecessorDeletedAt = finals.ID+1, nil, deletedAt
	revived := later
	revived.FormerIDs = []string{finals.ID.String()}
	verify := func(issuedAt int64, target channel.Channel) error {
		token := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"sub": "finals", "iat": issuedAt, "exp": time.Now().Add(time.Hour).Unix()})
		token.Header["kid"] = "key"
		text, err := token.SignedString(key)
		require.NoError(t, err)
		_, err = NewVerifier(keys, 1<<20).Verify(t.Context(), text, target)
		return err
	}
	require.NoError(t, verify(deletedAt-1, finals))
	require.ErrorIs(t, verify(deletedAt-1, later), ErrRefused)
	require.NoError(t, verify(deletedAt, later))
	require.NoError(t, verify(deletedAt-1, revived))
}

func TestTokenWithoutChannelIDAdmitsToNoLaterChannel(t *testing.T) {
	knownbug.ExpectFailure(t, "the token admits to a later channel", func(t *testing.T) {
		key, keys := generateKey(t)
		token := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"sub": "finals", "exp": time.Now().Add(time.Hour).Unix()})
		token.Header["kid"] = "key"
		text, err := token.SignedString(key)
		require.NoError(t, err)
		verifier, later := NewVerifier(keys, 1<<20), finals
		later.ID++
		_, err = verifier.Verify(t.Context(), text, finals)
		require.NoError(t, err)
		_, err = verifier.Verify(t.Context(), text, later)
		require.ErrorIs(t, err, ErrRefused, "the token admits to a later channel")
	})
}

func TestCachedTokenEndsWithItsKeyAndAtItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, keys := generateKey(t)
		verifier := NewVerifier(keys, 1<<20)
		token, err := Sign("key", key, finals, time.Now().Add(time.Minute))
		require.NoError(t, err)
		verifyToken := func() error {
			_, err := verifier.Verify(t.Context(), token, finals)
			return err
		}
		time.Sleep(time.Minute - time.Millisecond)
		require.NoError(t, verifyToken())
		keys.err = context.DeadlineExceeded
		require.Equal(t, keys.err, verifyToken(), "a failed lookup is no refusal")
		keys.err, keys.keys["key"] = nil, nil
		require.ErrorIs(t, verifyToken(), ErrRefused)
		keys.keys["key"] = &key.PublicKey
		time.Sleep(time.Millisecond)
		require.ErrorContains(t, verifyToken(), "expired")
	})
}

func TestCachedTokenIsRefusedAfterAClockStepBeforeItsStart(t *testing.T) {
	key, keys := generateKey(t)
	token := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"sub": "finals", "nbf": time.Now().Add(-time.Hour).Unix(), "exp": time.Now().Add(time.Hour).Unix()})
	token.Header["kid"] = "key"
	text, err := token.SignedString(key)
	require.NoError(t, err)
	verifier := NewVerifier(keys, 1<<20)
	_, err = verifier.Verify(t.Context(), text, finals)
	require.NoError(t, err)
	keys.clockOffset = -2 * time.Hour
	_, err = verifier.Verify(t.Context(), text, finals)
	require.ErrorContains(t, err, "not valid yet")
}

func TestCachedTokenCostsNoSignatureCheck(t *testing.T) {
	key, keys := generateKey(t)
	verifier := NewVerifier(keys, 1<<20)
	token, err := Sign("key", key, finals, time.Now().Add(time.Hour))
	require.NoError(t, err)
	_, err = verifier.Verify(t.Context(), token, finals)
	require.NoError(t, err)
	otherKey, _ := generateKey(t)
	keys.keys["key"] = &otherKey.PublicKey // A second check would fail.
	_, err = verifier.Verify(t.Context(), token, finals)
	require.NoError(t, err)
}

func TestCacheHoldsAllTokensInUseAndKeepsThemWhenItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const viewerCount = 400_000
		cache := admissionCache{maxCount: viewerCount}
		countHits := func(first, count int) (hitCount int) {
			for index := range count {
				var key admissionKey
				binary.BigEndian.PutUint64(key[:], uint64(first+index))
				if _, isCached := cache.get(key); isCached {
					hitCount++
				} else {
					cache.add(key, admission{})
				}
			}
			return hitCount
		}
		require.Zero(t, countHits(0, viewerCount+1000))
		for range 2 {
			time.Sleep(generationTime)
			require.Equal(t, viewerCount, countHits(0, viewerCount+1000))
		}
		for range 2 {
			time.Sleep(generationTime)
			require.Equal(t, 10, countHits(0, 10))
		}
		require.Equal(t, 10, len(cache.current)+len(cache.previous))
	})
}

func TestCachedTokenAdmitsOnlyToItsChannel(t *testing.T) {
	key, keys := generateKey(t)
	verifier := NewVerifier(keys, 1<<20)
	token, err := Sign("key", key, finals, time.Now().Add(time.Hour))
	require.NoError(t, err)
	renamed, later := finals, finals
	renamed.Name = "other"
	later.ID++
	restored := later
	restored.FormerIDs = []string{finals.ID.String()}
	for range 2 {
		for index, target := range []channel.Channel{finals, renamed, restored, later} {
			_, err := verifier.Verify(t.Context(), token, target)
			require.Equal(t, index%2 == 0, err == nil, "channel %d: %v", index, err)
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	key, keys := generateKey(b)
	verifier := NewVerifier(keys, 1<<20)
	token, err := Sign("key", key, finals, time.Now().Add(time.Hour))
	require.NoError(b, err)
	for name, prepare := range map[string]func(){"repeated": func() {}, "new": func() {
		clear(verifier.cache.current)
	}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				prepare()
				if _, err := verifier.Verify(b.Context(), token, finals); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
