# Unpaired surrogates broke `import` and `inspect`

A model testing the operator's commands let a script cut a name inside an emoji. As a key, it made `import` refuse the whole
export. As a value, `inspect` printed it as `?`, so the documented repair changed it. `object edit` also stored `1e999` as a
string.

## Cause

Jackson refuses such a key if it is escaped, the terminal's encoder replaces such a character, and Jackson writes an infinite
number in quotes.

## Fix

Imports, commands, admin routes and the Java client decode the text first, and give Jackson the surrogates unescaped. Commands
print unpaired surrogates as escapes. An edit refuses the number.

## Cost

A line takes three or four more bytes of memory per character while it is parsed.

## Test

`ObjectLineTest.keepsUnpairedSurrogateInAKey`, `RetryTest.readsKeyWithUnpairedSurrogate` and
`RepairClusterTest.inspectPrintsWhatEditAccepts`.
