package replay

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// column turns the cells of one CSV column into attributes.
type column struct {
	index   int
	name    string
	decimal string
	isText  bool
	// listed says that several columns have its name, from the one at first on. Their cells make one list.
	listed bool
	first  int
	// mayGroupWithPoints says that the separator leaves the comma free to be the decimal mark.
	mayGroupWithPoints bool

	// doubt is about a number such as 1.234. It stands unless the file's other numbers show that points alone are decimal.
	doubt                  error
	showsPoint, showsComma bool

	// times, unless it is nil, reads the cells that are a date with a time of day. unread is the first such cell that it could not read.
	times      *timeReader
	unread     string
	unreadLine int

	hasNumbers bool
	firstText  string // the first value that is not a number
	textLine   int
}

// columns are those of a table that become attributes. Those with one name are next to each other.
type columns []*column

func (all columns) add(a attrs, r row) (_ attrs, err error) {
	for i, c := range all {
		cell := r.cell(c.index)
		switch {
		case c.listed && c.index == c.first:
			a = append(a.name(c.name), '[')
		case cell == "":
		case !c.listed:
			a = a.name(c.name)
		case a[len(a)-1] != '[':
			a = append(a, ',')
		}
		if a, err = c.add(a, r.line, cell); err != nil {
			break
		}
		if c.listed && (i == len(all)-1 || all[i+1].name != c.name) {
			a = append(a, ']')
		}
	}
	return a, err
}

func (all columns) finish(to *Sink) error {
	pointIsDecimal := slices.ContainsFunc(all, func(c *column) bool { return c.showsPoint }) &&
		!slices.ContainsFunc(all, func(c *column) bool { return c.showsComma })
	for _, c := range all {
		if c.doubt != nil && !pointIsDecimal {
			return c.doubt
		}
		c.finish(to)
	}
	return nil
}

// Numbers as spreadsheets write them, perhaps in groups of three digits.
var (
	pointNumber = regexp.MustCompile(`^[-+]?(\d*|\d{1,3}([,' \x{a0}\x{202f}]\d{3})+)(\.\d+)?([eE][-+]?\d+)?$`)
	commaNumber = regexp.MustCompile(`^[-+]?(\d*|\d{1,3}([.' \x{a0}\x{202f}]\d{3})+)(,\d+)?([eE][-+]?\d+)?$`)
	thousands   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}\.\d{3}$`)
	withUnit    = regexp.MustCompile(`^-?\p{Sc} ?-?[\d.,]+$|^-?[\d.,]+(\pZ?[%\p{Sc}]|\pZ\pL{1,3})$`)
	fromPoint   = strings.NewReplacer(",", "", "'", "", " ", "", "\u00a0", "", "\u202f", "")
	fromComma   = strings.NewReplacer(",", ".", ".", "", "'", "", " ", "", "\u00a0", "", "\u202f", "")
)

// add appends a cell, unless it is empty, as a number, a boolean or text.
func (c *column) add(a attrs, line int, cell string) (attrs, error) {
	switch {
	case cell == "":
		return a, nil
	case c.isText:
		return event.AppendString(a, cell), nil
	case strings.EqualFold(cell, "true"), strings.EqualFold(cell, "false"):
		return append(a, strings.ToLower(cell)...), nil
	}
	number, sure := c.number(cell)
	if !sure {
		return a, c.ambiguous(line, cell)
	}
	if number != "" && !isLongCode(number) {
		c.hasNumbers = true
		c.weighMarks(line, cell, number)
		return append(a, number...), nil
	}
	if c.textLine == 0 {
		c.firstText, c.textLine = cell, line
	}
	return event.AppendString(a, c.spell(line, cell)), nil
}

// spell returns a text as it is, or a time as rules read it.
func (c *column) spell(line int, cell string) string {
	const longestTime = 64
	if c.times == nil || len(cell) > longestTime || !strings.Contains(cell, ":") {
		return cell
	}
	if fields, isDate := splitTime(cell); !isDate || fields.hour == "" {
		return cell
	}
	if at := c.times.readBeside(cell); !at.IsZero() {
		return timeText(at)
	}
	if c.unread == "" {
		c.unread, c.unreadLine = cell, line
	}
	return cell
}

func (c *column) ambiguous(line int, cell string) error {
	return fmt.Errorf("line %d: %q in column %q can be read in more than one way: "+
		"pass --decimal comma, --decimal point, or --text with the column's name", line, cell, c.name)
}

// weighMarks notes what a number says about the decimal mark.
func (c *column) weighMarks(line int, cell, number string) {
	switch {
	case c.decimal != "":
	case strings.LastIndexByte(cell, ',') > strings.LastIndexByte(cell, '.'):
		c.showsComma = c.showsComma || strings.Contains(number, ".")
	case !strings.Contains(cell, "."):
	case !c.mayGroupWithPoints || !thousands.MatchString(cell):
		c.showsPoint = true
	case c.doubt == nil:
		c.doubt = c.ambiguous(line, cell)
	}
}

// number spells a cell as a JSON number, or returns "" if it is text.
func (c *column) number(cell string) (number string, sure bool) {
	if size, negative := strings.CutPrefix(cell, "\u2212"); negative { // the minus sign of Nordic spreadsheets
		cell = "-" + size
	}
	if !strings.ContainsAny(cell[:1], "+-.,0123456789") {
		return "", true
	}
	if isJSONNumber(cell) && (c.decimal != "comma" || !strings.Contains(cell, ".")) {
		return cell, true
	}
	var asPoint, asComma string
	if pointNumber.MatchString(cell) {
		asPoint = tidyNumber(fromPoint.Replace(cell))
	}
	if commaNumber.MatchString(cell) {
		asComma = tidyNumber(fromComma.Replace(cell))
	}
	switch c.decimal {
	case "comma":
		return asComma, true
	case "point":
		return asPoint, true
	}
	switch {
	case !strings.Contains(cell, ","):
		return asPoint, true
	case asComma == "": // as in 1,234.5
		return asPoint, true
	}
	return asComma, asPoint == "" && c.mayGroupWithPoints
}

// tidyNumber spells "+1" and ".5" as JSON does. It returns "" for a code such as "007".
func tidyNumber(text string) string {
	text = strings.TrimPrefix(text, "+")
	if digits := strings.TrimPrefix(text, "-"); strings.HasPrefix(digits, ".") {
		text = text[:len(text)-len(digits)] + "0" + digits
	}
	if !isJSONNumber(text) {
		return ""
	}
	return text
}

func isJSONNumber(text string) bool {
	return text != "" && (text[0] == '-' || text[0]-'0' <= 9) && json.Valid(codec.Unview(text))
}

// isLongCode reports whether a number is an integer of over 64 bits, such as a tracking number.
// It stays text, since it is a name and no amount.
func isLongCode(number string) bool {
	if len(number) < len("-9223372036854775808") || strings.ContainsAny(number, ".eE") {
		return false
	}
	_, notSigned := strconv.ParseInt(number, 10, 64)
	_, notUnsigned := strconv.ParseUint(number, 10, 64)
	return notSigned != nil && notUnsigned != nil
}

// finish warns about a column on which a comparison would fail.
func (c *column) finish(to *Sink) {
	if c.unread != "" {
		to.Note("column %q has times that stay text, first %q on line %d; --time-format and --time-zone settle them", c.name, c.unread, c.unreadLine)
	}
	if c.hasNumbers && c.textLine > 0 {
		to.Note("column %q has numbers and also text, first %.40q on line %d; --text makes all of it text",
			c.name, c.firstText, c.textLine)
	} else if withUnit.MatchString(c.firstText) {
		to.Note("column %q is text, because %.40q on line %d has a unit; remove the units to compare it as a number",
			c.name, c.firstText, c.textLine)
	}
}
