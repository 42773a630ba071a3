package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timer;

/**
 * Gives a JRaft node the election and vote timers that are bound while it is initialized, and a
 * {@link BoundedScheduler}. JRaft finds this class as a service.
 */
@SPI(priority = 100)
public final class ElectionTimerFactory extends DefaultRaftTimerFactory {
  static final ScopedValue<Timer> ELECTION_TIMER = ScopedValue.newInstance();
  static final ScopedValue<Timer> VOTE_TIMER = ScopedValue.newInstance();

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return ELECTION_TIMER.get();
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return VOTE_TIMER.get();
  }

  @Override
  public Scheduler getRaftScheduler(boolean shared, int workerCount, String name) {
    return new BoundedScheduler(super.getRaftScheduler(shared, workerCount, name));
  }
}
