package channel

import (
	"cmp"
	"strings"
)

// CompareNames orders runs of digits by their value, so ch-2 precedes ch-100. Only equal names compare equal.
func CompareNames(a, b string) int {
	for x, y := a, b; x != "" || y != ""; {
		xDigits, yDigits := countDigits(x), countDigits(y)
		var order int
		switch {
		case xDigits > 0 && yDigits > 0:
			xValue, yValue := strings.TrimLeft(x[:xDigits], "0"), strings.TrimLeft(y[:yDigits], "0")
			order, x, y = cmp.Or(len(xValue)-len(yValue), strings.Compare(xValue, yValue)), x[xDigits:], y[yDigits:]
		case x == "" || y == "":
			order = len(x) - len(y)
		default:
			order, x, y = cmp.Compare(x[0], y[0]), x[1:], y[1:]
		}
		if order != 0 {
			return order
		}
	}
	return strings.Compare(a, b)
}

func countDigits(text string) (count int) {
	for count < len(text) && '0' <= text[count] && text[count] <= '9' {
		count++
	}
	return count
}
