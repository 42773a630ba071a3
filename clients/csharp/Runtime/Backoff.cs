using System;

namespace Leasehold
{
    internal sealed class Backoff
    {
        private const int MinBackoffMs = 50;
        private const int MaxBackoffMs = 2000;
        private const int ConnectionSpacingMs = 1000;
        private const int MaxSpacingDoublings = 3;

        // Mono's default seed is the time, which clients that start together would share.
        private readonly Random random = new Random(Guid.NewGuid().GetHashCode());

        /// <summary>Returns the delay before a request or a refused connection is tried again.</summary>
        public double ComputeDelayMs(int retryCount) =>
            Math.Min(MaxBackoffMs, MinBackoffMs * Math.Pow(2, retryCount)) * (1 + random.NextDouble()) / 2;

        /// <summary>Returns the delay between connections that may each cost a running worker a handshake.</summary>
        public double ComputeSpacingMs(int retryCount) =>
            (ConnectionSpacingMs << Math.Min(retryCount, MaxSpacingDoublings)) * (1 + random.NextDouble() / 2);
    }
}
