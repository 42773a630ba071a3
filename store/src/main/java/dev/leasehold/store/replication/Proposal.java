package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;

/**
 * The closure of a proposed entry. It carries the original bytes, so that the leader need not
 * decompress them.
 */
record Proposal(byte[] entry) implements Closure {
  /** Does nothing: a proposal fails only when its term ends. */
  @Override
  public void run(Status status) {}
}
