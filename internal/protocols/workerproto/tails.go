package workerproto

import (
	"strings"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// Workers of release 0.3 refuse a capability with another layout, and do not read its Holder. So the tails of
// chained inputs, which only servers need, follow the holder's name. No name has the separator.
const (
	tailSeparator = "/"
	tailsVersion  = 1
)

// inputTails codes the object.Tail of a grant's source and of each segment of its preroll.
type inputTails struct{ *Grant }

func (g inputTails) CodeFields(c *wire.Codec) {
	g.Source.Tail.CodeFields(c)
	for index := range g.Preroll {
		g.Preroll[index].Tail.CodeFields(c)
	}
}

// codeHolderName must follow the coding of the inputs.
func (g *Grant) codeHolderName(c *wire.Codec) {
	text, hasTails := g.Holder.Name, g.Source.IsChained()
	for index := range g.Preroll {
		hasTails = hasTails || g.Preroll[index].IsChained()
	}
	if hasTails {
		text += tailSeparator + string(wire.Append(nil, tailsVersion, inputTails{g}))
	}
	if wire.Bytes(c, &text); !c.IsDecoding() {
		return
	}
	var tails string
	if g.Holder.Name, tails, hasTails = strings.Cut(text, tailSeparator); hasTails {
		if err := wire.Decode([]byte(tails), tailsVersion, inputTails{g}); err != nil {
			c.Fail("tails of the inputs: %v", err)
		}
	}
}

// codeWithoutTail codes an input as release 0.3 does.
func codeWithoutTail(ref *object.Ref, c *wire.Codec) {
	if !c.IsDecoding() && ref.IsChained() {
		ref = &object.Ref{Key: ref.Key, Size: ref.Size, Checksum: ref.Checksum, Holders: ref.Holders}
	}
	ref.CodeFields(c)
}
