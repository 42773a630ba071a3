# `import` accepted timers that cannot run

A model testing the operator's commands wrote import lines with a 64-bit ID in a timer's arguments, and with a misspelled method.
Both passed the check, although such a timer can only become a dead letter.

## Cause

The check covered only the syntax of timers.

## Fix

It parses the arguments as the handler will. Outside an export, the method must exist.

## Cost

The arguments are parsed once more.

## Test

`RepairClusterTest.importRefusesTimerThatCannotRun`.
