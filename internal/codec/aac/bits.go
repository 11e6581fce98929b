package aac

import "sync"

// bitReader returns zeros past the end of data.
type bitReader struct {
	data     []byte
	position int // In bits.
}

func (r *bitReader) readBits(count int) (value int) {
	for end := r.position + count; r.position < end; r.position++ {
		if value <<= 1; r.position < 8*len(r.data) {
			value |= int(r.data[r.position/8] >> (7 - r.position%8) & 1)
		}
	}
	return value
}

func (r *bitReader) readFlag() bool { return r.readBits(1) == 1 }

func (r *bitReader) alignToByte() { r.position = (r.position + 7) &^ 7 }

func (r *bitReader) hasOverrun() bool { return r.position > 8*len(r.data) }

// readCodeword returns an index of a codebook. Each sequence of bits starts with a codeword.
func (r *bitReader) readCodeword(codebook int) int {
	for length, rank := 1, 0; ; length++ {
		indexes := codebookIndexes[codebook][length]
		if rank = 2*rank + r.readBits(1); rank < len(indexes) {
			return int(indexes[rank])
		}
		rank -= len(indexes)
	}
}

type bitWriter struct {
	data     []byte
	position int // In bits.
}

func (w *bitWriter) writeBits(value, count int) {
	for count > 0 {
		if w.position%8 == 0 {
			w.data = append(w.data, 0)
		}
		freeCount := 8 - w.position%8
		taken := min(count, freeCount)
		w.data[len(w.data)-1] |= byte(value >> (count - taken) & (1<<taken - 1) << (freeCount - taken))
		count, w.position = count-taken, w.position+taken
	}
}

// truncate discards the bits from position on.
func (w *bitWriter) truncate(position int) {
	if w.data, w.position = w.data[:(position+7)/8], position; position%8 != 0 {
		w.data[len(w.data)-1] &^= 0xff >> (position % 8)
	}
}

type codeword struct{ value, length int }

// getCodewords returns each codebook's codewords by index.
var getCodewords = sync.OnceValue(func() *[len(codebookIndexes)][escapeBase * escapeBase]codeword {
	codewords := new([len(codebookIndexes)][escapeBase * escapeBase]codeword)
	for codebook := range codebookIndexes {
		value := 0
		for length, indexes := range codebookIndexes[codebook] {
			value *= 2
			for _, index := range indexes {
				codewords[codebook][index] = codeword{value, length}
				value++
			}
		}
	}
	return codewords
})
