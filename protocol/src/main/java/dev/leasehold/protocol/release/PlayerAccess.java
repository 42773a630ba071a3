package dev.leasehold.protocol.release;

/** The objects on which a player token may use a method. */
public enum PlayerAccess {
  ANY,
  /** Only the object that is the token's subject. */
  SELF
}
