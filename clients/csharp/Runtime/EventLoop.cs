using System;
using System.Diagnostics;
using System.Threading;
using System.Threading.Tasks;

namespace Leasehold
{
    /// <summary>
    /// Runs actions one at a time and in order, on the thread pool. An <c>await</c> in an action resumes on the loop.
    /// All mutable state of a client is confined to its loop.
    /// </summary>
    internal sealed class EventLoop
    {
        private readonly TaskFactory tasks = new TaskFactory(new ConcurrentExclusiveSchedulerPair().ExclusiveScheduler);
        private readonly Stopwatch clock = Stopwatch.StartNew();

        /// <summary>A monotonic time.</summary>
        public long NowMs => clock.ElapsedMilliseconds;

        public void Post(Action action) => tasks.StartNew(() =>
        {
            try
            {
                action();
            }
            catch (Exception error)
            {
                Console.Error.WriteLine(error);
            }
        });

        /// <summary>Cancelling the result on the loop guarantees that <paramref name="action"/> does not run.</summary>
        public CancellationTokenSource Schedule(double delayMs, Action action)
        {
            var timer = new CancellationTokenSource();
            Task.Delay((int)Math.Min(delayMs, int.MaxValue), timer.Token).ContinueWith(
                _ => Post(() =>
                {
                    if (!timer.IsCancellationRequested) action();
                }),
                CancellationToken.None,
                TaskContinuationOptions.OnlyOnRanToCompletion | TaskContinuationOptions.ExecuteSynchronously,
                TaskScheduler.Default);
            return timer;
        }
    }
}
