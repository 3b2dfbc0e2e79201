# QI3 to QI6, PR10: more that an import changed without a word

**Found by** the tester of the clients and files.

**How it showed.** A link's tracked address was garbled. A one-word link to a note lost its word. A comment that starts between cells was misplaced. Flex items and lines of code were joined, and struck code, a `<del>` without its line and uncited endnotes read as plain text. Tables' styles went unlisted.

**Cause.** Each reader passed over something: deleted instructions, the children of rows, styles in code. Any one word was taken for a note's number.

**Fix.** Each is read, but for struck code and tables' styles, which are listed. Only digits, signs, one letter or a Roman numeral are a note's number.

**Cost.** A link such as "Note 1" keeps those words before its reference.

**Tests.** `internal/convert/unlisted_test.go`.
