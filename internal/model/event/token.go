package event

// Token splits off the first bracket, string, number or word of checked JSON, past any commas and colons.
// The token is empty at the end of the text, and where the text is damaged.
func Token(text []byte) (token, rest []byte) {
	start := skipSpace(text, 0)
	if c := at(text, start); c == ',' || c == ':' {
		start = skipSpace(text, start+1)
	}
	end := start + 1
	if c := at(text, start); c != '[' && c != ']' && c != '{' && c != '}' {
		_, end = scanValue(text, start)
	}
	if end < 0 {
		return nil, nil
	}
	return text[start:end], text[end:]
}
