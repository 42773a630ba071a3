using System;

namespace Leasehold
{
    /// <summary>Estimates the server's time, by which call IDs are dated.</summary>
    internal sealed class ServerClock
    {
        /// <summary>Far below the 10 minutes after which a call ID expires.</summary>
        private const long MaxClockDivergenceMs = 30000;

        private readonly EventLoop loop;
        private readonly Func<long> getWallTimeMs;

        /// <summary>The server's wall clock minus the local monotonic clock.</summary>
        private long serverOffsetMs;

        /// <summary>The local wall clock minus the local monotonic clock.</summary>
        private long wallOffsetMs;

        public ServerClock(EventLoop loop, Func<long> getWallTimeMs)
        {
            this.loop = loop;
            this.getWallTimeMs = getWallTimeMs;
        }

        public long NowMs => serverOffsetMs + loop.NowMs;

        /// <summary>
        /// The local clocks diverge if the device has slept or its wall clock was set. Only the server can tell which.
        /// </summary>
        public bool IsSynchronized => Math.Abs(getWallTimeMs() - loop.NowMs - wallOffsetMs) <= MaxClockDivergenceMs;

        public void Synchronize(long serverTimeMs)
        {
            serverOffsetMs = serverTimeMs - loop.NowMs;
            wallOffsetMs = getWallTimeMs() - loop.NowMs;
        }
    }
}
