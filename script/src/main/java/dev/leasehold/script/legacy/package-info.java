/**
 * Code for stored data only. Versions 0.3.0 and 0.4.0 undid a part of a failed turn, and logged the
 * rest as a <b>rerun</b>: the turn's input, and the points at which an error is thrown instead of
 * running the undone code. This package replays such a turn in a realm of its own, and keeps its
 * handler from refunding what was undone. A handler that a later version began never enters it.
 */
package dev.leasehold.script.legacy;
